# Unfinished uploads with no token closed the public pages

**Found by** a model tester of [the memory shares](../memory-shares.md), which brought the bug.

**How it showed.** Eight connections sent most of a 2 MiB body to a public route. Every visitor's generated page of over 2 KiB then got 429. A page of 17 MiB got 429 even on an idle node.

**Cause.** Requests and answers of the anonymous had one share of 16 MiB, and no answer to a read could be larger than its caller's share.

**Fix.** The anonymous have a share each way. Any caller may also have one answer that is larger than its own share, if its groups have room.

**Option not taken.** To refuse bodies on `GET` would leave the same bug at any public `POST`.

**Tests.** `unfinished_uploads_with_no_token_shut_out_nobody_who_has_one`, which now asks for generated pages too, and `a_page_larger_than_its_callers_share_is_served_one_at_a_time` failed before the fix.

**Cost.** The anonymous can hold 32 MiB and one outsize page, so a full tenant and they leave other tenants 32 MiB less that page, where it was 48 MiB.

**Still open.** A visitor who leaves 16 MiB of generated public pages unread stops other visitors' until the node closes the connection. d031bd6 did not refuse them at that size. Nothing tells one visitor from another behind a proxy,
so a fix has to close the slowest reader, and none was tried. `known_bug_a_visitor_who_leaves_pages_unread_stops_no_other_visitors_page` shows it.
