# Emulated packets travel while their sender is busy

## The problem

A sender held each emulated packet until it was due, and then had to be free to write it. A trace of 7224fecd at peak put 0.5 ms of a write's p50 there, and 2.4 ms of its p99.
No real network has that wait.

## Options

| | |
|---|---|
| A thread that only writes due packets | It shares each TLS connection under a lock, and costs a wake-up that a real node has not |
| The receiver holds everything | A slow link's 200 ms, or 60 s, of packets would leave the sender's bounded queues, and their priorities |
| The receiver holds from when it reads | No shared clock is needed, but a busy receiver then delays twice |
| **The sender holds all but the last 5 ms, and the receiver the rest** | Built. Packets within a metro are written at once |

The time of arrival is on `CLOCK_BOOTTIME`, so this is done only within one machine, and only from wire version 6 on. Between machines the sender
still holds a packet for what the real link lacks, and can be late with it. A topology that is no longer than the real links avoids that.

## Why it is honest

A packet that is written at once counts its delay from the write. Before, it counted from the start of the flush that made it, which was too early. Both conversions of
the clock err on the late side. A test has 50 writes over links of 9 ms, and none may be quicker. Packets that are still held when their link breaks are lost, so that none follows the news of that.

One thing is gained that a real node has not: the receiver may decrypt and decode a packet before it has arrived. That is microseconds.

## What it gains, which is no gain of the product

One build with a switch, `one-metro.json` at 8,333 requests/s a site, five cores a node. Near writes' p50 / p99 in ms, in three pairs on a busy host:

| The sender holds | The receiver holds | Difference |
|---|---|---|
| 11.55 / 20.98 | 11.01 / 20.03 | −0.5 / −1.0 |
| 9.29 / 14.94 | 9.19 / 15.94 | −0.1 / +1.0 |
| 8.66 / 13.44 | 7.66 / 12.50 | −1.0 / −0.9 |

So **about 0.5 ms of any gain over 7224fecd on one machine is the emulator's**, at the p50. At the p99 these runs cannot tell it from noise, and the earlier trace bounds it at 2.4 ms. The
build had one thread for the core and its links. Requests for each core did not change. Separate machines with nothing emulated are free of all this.
