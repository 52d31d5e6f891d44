# An import of a huge row was sent to one gateway after another

Found when `the_largest_row_that_an_object_can_hold_is_imported` failed twice on a machine with a load of 100 to 175. The import's one request outlasted the client's 30 s.

**How it showed.** The failure's logs were gone, and that very timeout was not seen again. But with a dev cluster's nodes on two busy cores, 9 of 12 imports of a new 12 MiB row said "beside 1 from an earlier run",
five of them in under 4 s. No gateway gives up so soon, so the client had sent a second copy.

**Cause,** by reading. A gateway parses a 16 MiB body on the thread that answers that connection's probes. The client took the silence for an absence, and sent the body to the next gateway, which fell silent too.
Each copy that was read went on to the owner, in a cluster that was short of processor time already.

**Fix.** A body of over 2 MiB gets a whole attempt's 6 s at each gateway before the client may leave for silence.

No gain was shown on real processes: the second run met a busier machine, and each import took 8 to 13 s.

**Wrong guesses.** The gateway's deadline of 4 s, and its room for large requests. The first failure is older than both changes.

**What stays.** With ten nodes and 25 busy loops on one core, leaders kept losing their leases, and the import gave up after its minute with `unavailable`. It says to run it again.

**Cost.** Such a request leaves a paused gateway after 6 s, not at once.

**Test.** `a_huge_upload_outwaits_a_busy_gateway_and_leaves_one_that_stays_silent`, in the Rust client's `slow_links.rs`.
