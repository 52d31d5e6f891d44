# What a round costs on a quiet node

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** On `rough-30.json` at 10,000 requests/s, a request takes 1.1 ms of processor time over all nodes. The target is half of 0.2.0's, or about 0.48. **It is missed**, and nothing that I found comes near it.

## Where it goes

Seven of those sites, with one core each. A node made 2,300 rounds a second of about 140 µs, and a request took six packets and one sync.

| Share, % | |
|---|---|
| 14 | Sleeping and waking |
| 13 | Writing to peers, of which 5.5 is waking them and 1 is TLS |
| 10 | Reading from sockets, and decoding peers' packets |
| 16 | Ending the batch: 7 in the runner, 2.5 in followed shards, 2 in snapshot copies, 2.5 in links and routing |
| 11 | Acting on messages, and choosing turns |
| 10 | HTTP |
| 8 | Syncs, with the kernel's writer |
| 4.5 | Turns |
| 4 | Finding the next timer, setting it, and reading the thread's clock |

I expected system calls and the loops over all shards to lead. The kernel has two fifths, and the loops a few percent. The rest is spread evenly, and is slow everywhere, probably since each round begins with cold caches.
So the cost follows the packets, and most of those are the protocol's: an owner read alone needs a roll call. The emulator wakes a receiver twice for a packet, which by the profile is about a tenth of the whole. No user pays that, so I left it.

## What each change gains

Two clusters of five sites side by side on the same cores, for 10 s. One run of each, with an error of several percent.

| | Requests/s for each core | |
|---|---|---|
| **A node steps its own runner only if that has mail or is due**, as a shard thread does | +4% | Kept |
| Spare followers get entries every 100 ms, not 20 | +4%, with 7% fewer packets and 10% fewer syncs | Not kept: their snapshot reads would be older, and more sessions would go to the owner |
| The driver begins the log's write itself | +4% | Not kept: [a file system's journal can hold it for 4 ms](syncs-by-io-uring.md#on-which-thread-the-kernel-begins-the-write) |
| The program's code in huge pages, with or without the heap | -8 to -9% | Lost |

On thirty nodes, three runs gave 915 · 941 · 934 before, 934 · 999 · 906 as built, and 1,014 · 1,034 · 979 with the second and third rows too. 0.2.0 gave 990 to 1,120 in another sitting.
The commit "Try members on links of their own, earlier replies and other rankings of leaders" has the switches. The huge pages were a throwaway library.

## Near the peak

A node with three cores at 5,000 requests/s spends 13% on syncs, 12% on sleeping and waking, 10% on writing to peers, 12% in its runner and 14% on HTTP.
The first three fall only with fewer rounds, which [costs latency](tail-at-six-times-peak.md#requests-for-each-core-at-peak). Nothing was changed there, and the bare program's cost was not measured beside it.
