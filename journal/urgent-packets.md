# Packets go to the writes that need them

All times are [dilated](full-size.md), in milliseconds, and each is one run beside compilers. Runs that are compared ran at the same moment, unless it says otherwise.

## The problem

Near writes took 9.2 at p99 on seed 1, and a request took 1.79 packets. Both should fall, and [shorter rests](short-rounds.md#the-length-of-a-rest) only trade one for the other.

I made two models of the full size, which run in a minute: Tokyo and Osaka (13 sites), and four European metros (28). Each has one sale at 108,000 requests/s, whose home has its two nearest links slow. A third is one calm metro of eight sites.
The commit "Try urgent packets, fewer racers and reads that rest on entries, by variables" has their generator and the switches.

Their histories showed that **every gateway pays the same beyond its three hops:** 1.65 at p10, 2.2 at p50 and 2.9 at p90. So the p99 is about the *median* of the few gateways whose three hops take 6.8 or more. No stall is to be found, and five writes in six have 3 to spare.

## The roofline

| A write to a hot owner, beyond three hops | Least | Before, estimated from its stages |
|---|---|---|
| The generator and a client thread, in and out | 0.25 | 0.4 |
| Three packets written and read | 0.1 | 0.4, behind others |
| The owner: two hand-offs and a step | 0.15 | 0.4 |
| A sync | 0.3 | 0.35 |
| The follower's sync before it | 0 | 0.2 |
| Three rests | 0 | 0.5 |
| In all | 0.8 | 2.25 |

A calm node's driver took 85 µs a request, for 1.8 packets each way. The kernel has a quarter of that, and TLS, encoding and decoding a sixth. Those two are its floor at that number of packets: about 35 µs. The rest has no function over 2.5%, and follows the packets too.
Four packets in five carry Raft's messages, because nearly every shard had all four followers race. That rule was made in a metro of five, where every link has a packet in every batch anyway.

A hot owner's driver takes 14 µs a call, its links 13 and its shard threads 28. Handlers are a fifth of the last.

## What was changed

1. **A tight write waits for no rest.** It is tight if its two round trips take 6 to 12. Its call, its entry and its reports then leave in the round that has them, but 0.125 after the link's last packet at the soonest. A full driver has no rests, so it sends no more than it did.
2. **A driver lends its near links when packets wait 0.07 for it on average,** and no longer at 90% of a core. A calm one shows 0.025 at 70%. A hot owner's was at about 80%, with packets waiting 0.13 at the median and no rest left for change 1 to use.
3. **All four followers race only from 1,000 requests a second,** where it was 250. Between the two, three race if the fastest are unsteady, as on busy virtual machines.
4. **Three followers report to a gateway,** the best placed for it, and not four.
5. **A read that waits for a commit anyway joins the open entry,** and needs no roll call. The entry is sent after the read's turn, so its commit proves what the roll call would.
6. **A tight call takes the shortcut even if the network gains nothing by it,** since the fourth hop also costs a step and a rest. Up to half of a hot owner's replies had gone without one.
7. **Writes to sockets go in order of need:** entries, and then the furthest peer first.
