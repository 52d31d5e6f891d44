# Full size, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Options

| Option | Effect |
|---|---|
| `--seed`, `--rate`, `--rough`, `--seconds`, `--objects`, `--browsers` | As for `roost bench`. The defaults are 8,333 requests/s for each site, 3 s, and a million objects for 240 sites |
| `--commit REVISION` | Runs that commit's nodes |
| `--dearer X` | Makes all of the nodes' work X times dearer |
| `--topology`, `--cores`, `--nodes-per-site` | The cluster. A node has eight cores at most |
| `--lose-site killed`, `silent` | Runs `site-loss`: the busiest sale's site and one more machine are lost after half a second |
| `--slow-machine starved`, `paused` | The busiest node's threads get a quarter of a core each, or it stands still for 50 ms in every 200 |
| `--no-checkpoints` | Starts the load at once. Otherwise the run waits until the cluster is 18 s old, from when each node checkpoints within 24 s, so about one in eight in 3 s |
| `--keep FOLDER`, `--profile` | Keeps the report, every thread's load, the nodes' logs, and a profile for `perf report --tid` |
| `--build-only`, `--built FILE` | The first stops after the build. The second runs a copy of it later, whatever has happened to the tree |
| `--most-slowdown X` | Bounds the run's length on a busy machine, at the cost of its figures |
| `--canary`, `--fit`, `--k` | See calibration |
| `-- OPTIONS` | Passed on to `roost bench`, such as `--protocol websocket` |

## Where to look

The report of `roost bench` comes first. In JSON, the rest is under `dilated`.

1. **Doubts** are printed last. Do not quote a run that has one: the machine was too busy or held one thread up, the generator fell behind, a node used more than its cores in some tenth of a second, or K was lowered.
2. **Near writes by owner** names the sites whose objects missed 10 ms most often, with their time beyond the path.
3. **The stages of a write** are given for all nodes and for the five busiest owners. They are traced in the last second of the warm-up, so the figures do not pay for the probes. Add `-- --trace` to trace a fault instead.
4. **Threads** are summed by name, less any number at its end, and listed for the busiest nodes. An event loop that fills its spare time with small batches always looks full, so read the length of its rounds too.
5. **Counters** are all that rose in `/metrics`, in all and on the four busiest nodes.

`scripts/time-table FOLDER` sums up a run that was kept with `--profile`: the limit, how machines differ in each stage, and what their threads did.

## How it works

| Crate | Job |
|---|---|
| `roost-dilation` | The file that all processes map: the clock, and an account for each thread |
| `roost-preload` | A library for `LD_PRELOAD` that replaces libc's clocks, timers, waits and syncs |
| `roost-full-size` | Builds, runs `roost dev` and `roost bench`, steers the clock and reports |

Nodes need no change of source. They are built with `--cfg rustix_use_libc`, so that the library sees their calls, with no guiding profile, and with the sandbox only for `--typescript`, which loads the TypeScript on-sale.

- **Work.** A thread is busy for K times its real processor time. It may run 0.1 ms ahead of the clock, or 0.25 ms between uses of a socket, and then sleeps. The generator's work is free.
- **Waking** an idle thread takes 25 µs, from the waker's own time.
- **A sync** takes 0.3 ms and no processor time. The log is not kept, so a node cannot restart.
- **The clock** runs as fast as it can while threads get a real core within 20 µs of emulated time on average, and lose under 1% of their working time to longer waits.

If you change the node's threads, mind these limits:

- A thread can be paced only when it reads a clock, waits, wakes another or does I/O. A thread that is awake can see the result of a long job too early. The column *unpaced* gives the share of such work. To avoid it, read the clock before you hand a result over.
- The library knows futexes, `epoll_wait`, sleeps, one-shot `timerfd`s, and `io_uring` for durable writes. It aborts at other uses of the last two. Any other wait, such as `poll`, runs in real time until you add it to `roost-preload/src/hooks`.
- Cores of one node never contend for a cache line, and a packet costs what it does on loopback.

## Calibration

Hundreds of nodes share each real core's caches, which makes their work dearer. K takes that back out.
The **canary** is one metro of release 0.4.0 at peak, which `--canary` runs beside the cluster. Add it to any run that you will quote: on a quiet machine it costs about 200 µs a request, and a dearer one means that all work was dearer. `--fit` runs it undilated three times, and then finds the K at which it costs the same beside 240 nodes. It refuses if the machine is too busy for the undilated runs, and `--fit MICROS` takes their cost from an earlier time.

K is 0.58. Use one K for all builds that you compare, and fit it again on another kind of processor, on a quiet machine.
It overcharges a thread that is always busy, and it flatters a small topology, whose caches stay warm. [The journal](../full-size.md) has the figures.
