# A starved driver never lent its links

**Who found it.** A model that reviewed the design, by reading.

**How it showed.** In a dilated run at 30,000 requests/s a site, the drivers that lost two thirds of their time were the only ones that kept their near links.

**Cause.** A driver lent only if it had run for 60% of the time, and took links back if both threads together had run for less than a core.

**Fix.** A driver that has not been idle for 0.3 s lends, however little it ran. Links return by the time that both threads wanted.

**Cost.** On shared hosts links stay lent for longer, which cost 3% of the processor time at peak. [The figures](../shared-hosts.md#lending-and-the-gap-that-is-left) are of one thread for near links, and were not taken again with two.

**Tests.** `one_that_cannot_keep_up_lends_however_little_it_is_given`, and those of `busy_meter.rs`.
