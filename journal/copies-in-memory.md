# How much memory snapshot copies get, and which give way

Some of this describes `d0b1fbd1`, whose changes for speed [were not kept](work-that-was-not-kept.md).

**Problem.** On thirty machines, snapshot reads from overseas took 5 ms at p50 and 11 at p90. On 240 they took 16 and 156. I [blamed the limit on changed rows](copies-off-the-driver.md#at-240-sites), and ran 240 machines with four times as many allowed.

**Cause.** Each of three holders that I looked at reached its 256 MiB within 20 s, with 44,000 to 78,000 copies. The on-sale has about 266,000 objects that are read from afar, and a region has eight holders at most.
At one of them the reads that went to owners rose from 240 a second to 440, while those that the region answered fell from 210 to 60.

The limit was kept by dropping whichever copy had just grown past it. That is the busiest one. Each drop also calls for an inventory of its whole stream, and the copy is then asked for by name, filled and dropped again.
Waking and renewing members, and taking in pages, were about 30% of the copies' thread.

| Option | |
|---|---|
| **A sixteenth of the memory that the process may use** | Chosen. That is 2 GiB on those machines, and 256 MiB as before up to 4 GiB. The `sysinfo` crate reads a container's limit |
| By the count of cores | Needs no library, but a container with little memory can have many |
| **Past seven eighths, a renewal drops its stream's quiet copies** | Chosen too, since any limit can be reached. It costs one inventory for many drops |
| Drop the least recently read | Not built. It needs an order of use among all copies, and its drops fall on every stream, each with an inventory |
| Send a region answers, and not rows | A busy chat's copy takes some 200 rows for each read that it answers, so this is far cheaper where readers ask the same question. But answers depend on the caller, and it would be a second way to prove freshness. Not built |

The limit on changed rows is now 400,000 a second where copies have their own thread. By the roofline the full size needs 150,000 to 215,000. That was not timed by itself.
