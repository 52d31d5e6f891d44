# One visitor, or two tenants, could fill a share of memory

**Found by** a model tester of [the memory shares](../memory-shares.md), whose journal had admitted the second case.

**How it showed.** A visitor with no token left 16 MiB of generated pages unread, and all other visitors got 429 for pages of over 2 KiB. Likewise two tenants
together can hold the node's 256 MiB.

**Cause.** All callers with no token were one caller, and two tenants' shares add up to more than the node's.

**Fix.** One rule for both: a member that holds little may go past its group's limit, into a reserve. The node's is 64 MiB. That of visitors' answers is 16 MiB for a
connection that holds little, and 16 MiB more for such an address, so one visitor with any number of connections leaves room for other addresses.

**Options not taken.** A share for each connection is filled by opening more. A share for each address alone would make all visitors behind a proxy one caller
again. Room for one page on every connection has no useful bound, at 100,000 connections. To close whoever holds the most ends innocent calls on a proxy's connection.

**Tests.** `a_visitor_who_leaves_pages_unread_stops_no_other_visitors_page` on real processes, `a_visitor_with_many_connections_leaves_room_for_other_addresses` and
`greedy_tenants_together_leave_room_for_one_that_holds_little`.

**Cost.** A node may hold 320 MiB and not 256, of which 48 MiB and not 16 in answers to visitors.

**What is left.** Six greedy tenants fill the reserve. A visitor with many connections could too, which was [fixed later](hoarding-visitor-shuts-out-others.md).
