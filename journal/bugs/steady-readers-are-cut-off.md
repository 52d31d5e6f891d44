# An honest crowd of steady readers cut each other off

**Found by** a model tester of [the fix for hoarding visitors](hoarding-visitor-shuts-out-others.md), which caused it. No release had it.

**How it showed.** Two visitors a second each read a page of 7 MB at 400 kB/s. Of 60, 52 or 53 were cut off midway. Release 0.3.0 cuts none, and gives 43 a 429.

**Cause.** A connection had stalled if the node had not written 16 KiB to it in the last second. The wrong guess was that a steady reader means steady writes. The kernel buffers up to 4 MiB, and wakes the writer only when much of that is free.
By reading, three more rules could close an honest reader: a pause of one second, holding twice as much as a newcomer, and being new, with an answer that was yet to be written.

**Fix.** A reader makes way only once it has stalled. Each 16 KiB earns a second, up to ten. Before a full socket counts as stalled, the kernel is asked what it has delivered, and when.
An answer of which nothing has been written has a second.

| Option, by reasoning | Against it |
|---|---|
| `TCP_NOTSENT_LOWAT` on clients' sockets | It changes the buffering of every client and watch, and keeps answers longer in the shares |
| Earned time with no cap, and no question to the kernel | The kernel's 4 MiB would earn a client that never reads four minutes |
| Still close the reader whose address holds most | An office or a mobile network is one address |

**Cost.** A hoarder that has taken a burst keeps its room for up to 10 s, and not one. A search for room can make a system call for each full socket whose time is spent, and each write adds to one more counter. Neither was timed.

**What is left.** Clients that read 16 KiB a second on enough connections keep the share, and other visitors' large answers get 429, as in 0.3.0:
`known_bug_a_few_addresses_that_keep_reading_a_whole_share_of_pages_shut_out_no_other`. By reasoning, a reader whose own buffers hide over 10 s of its reading still looks stalled.

**Tests.** `a_reader_makes_way_for_nobody_until_it_has_used_up_the_time_that_it_earned`, `nor_does_one_whose_answer_has_yet_to_be_written` and `nor_does_one_who_reads_what_the_kernel_had_buffered` failed with the new rules taken out.
The tester's script now gives 17 whole pages and 43 refusals, as on 0.3.0.
