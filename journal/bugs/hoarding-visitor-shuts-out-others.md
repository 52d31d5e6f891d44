# A visitor who left bodies unread or unfinished shut other visitors out

**Found by** model testers of [the memory shares](../memory-shares.md). Two fixes had each raised the price, and left it open.

**How it showed.** One client with no token left pages of 1 MiB unread on 17 connections. The next visitor from that address, as all are behind a proxy, got 429. Unread answers to writes stopped
writes in the same way. The same held for eight unfinished uploads, and for one unread page that is larger than the share.

**Cause.** Each share was first come, first served, and a visitor can open any number of connections. A reserve only moves the limit.

**Fix.** When a visitors' share is full, a connection that holds little takes the room of one that hoards, which is closed. The rule is in the one place that grants room, so it covers all four cases.
One that has carried under 16 KiB in the last second goes first. If none has stalled, the one that holds most goes, provided that it holds over twice what the newcomer would.
Behind a trusted proxy, a visitor is now known by the forwarded address.

| Option, by reasoning | Against it |
|---|---|
| Always close the oldest | In an honest crowd of slow readers nobody would ever finish |
| Close only those that have stalled | A trickle of 16 KiB a second would keep the room |
| Take back the one answer, and keep its connection | HTTP/1 and HTTP/2 each keep pieces of it, which would then be counted nowhere |
| Let the newcomer wait | Its answer is in memory already |

**Cost.** A full share now cuts off a download or an upload where it used to refuse a new one. That can be the answer to a write, which a repeat under its key fetches.
A connection that has carried almost nothing counts as stalled from the start, so an honest one can be closed in the moment before its answer is written.
Each read and write of a socket adds to a counter, and a search for room visits every body that visitors hold. Neither was timed.

**What is left.** These rules [cut off honest readers](steady-readers-are-cut-off.md), and were narrowed. Clients that keep reading look like a crowd, so they can still get other visitors 429.

**Tests.** `pages_left_unread_on_many_connections_stop_nobody_at_the_same_address`, `nor_do_the_answers_to_writes`, `nor_does_a_page_that_is_larger_than_the_share` and
`unfinished_uploads_with_no_token_shut_out_nobody` failed before the fix, on real nodes. Those of `hoards.rs` show whom it chooses.
