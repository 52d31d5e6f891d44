**Open.** Near writes miss 10 ms at p99 at peak load.

Covers K38. Found by the [benchmarks](../../docs/benchmarks.md).

**How it shows.** Thirty machines at 250,000 requests/s gave 42, 37 and 37 ms, and 11.5 ms at 30,000. Five sites on one machine meet it, with 9.5 ms. The story has five sites at 8,333 requests/s each, round trips of 2.2 to 3.4 ms, the rough benchmark's jitter and loss, and the measured costs of work. It gives 11.3 to 11.8 ms over five seeds, and is under 10 at a tenth of the load. With round trips 0.8 ms shorter it gave 10.0 to 10.3 ms, and 6.7 at a tenth.

**Cause.** In the story, load adds about 3.5 ms to the three hops of a write. That is only part of the real miss: those machines' bare round trips had a p99 of up to 7.1 ms, and their generators were late. [The rest](../separate-machines.md) is only partly traced.

**A fix.** None is known. The story holding would not show that the target is met. Only the benchmark on separate machines can.

**Test.** None fails now. The story, `near_writes_take_under_ten_milliseconds_at_p99_at_a_sites_peak`, has held since [rests that listen](../rests-that-listen.md).
