# Shards' work leaves the driver

## The problem

The driver stepped the runners itself whenever a round had six calls or fewer, [to save a wake-up](shard-threads.md#who-steps-a-runner). At full size that was nearly always: shard threads were idle on the median node, and steps were a fifth of all drivers' time.
Every packet and every answer waited behind them. The driver also applied followed entries on those nodes, 16 KiB at a time.
