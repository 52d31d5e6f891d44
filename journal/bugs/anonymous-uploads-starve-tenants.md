# 128 unfinished uploads with no token shut every tenant out

Covers `clients/anonymous-uploads-starve-tenants`, found by the model tester of clients.

**How it showed.** 128 connections with no token each sent all but 8 bytes of a 2 MiB body to a path with no route. A server's calls of 5 KB were then refused, 40 of 40 times in 20 s.

**Cause.** The node read an edge request's body before the router looked for a route or checked the caller, and it had one budget of 256 MiB for everyone. A user could do the same on a method that is closed to users.

**Fix.** Routes and methods are checked before the body, as far as that needs no arguments. That alone would leave any public route open to the same uploads, so every large body also counts against
[its caller's share](../memory-shares.md). The script now has 0 of 40 refused.

**The same mistake elsewhere.** Nothing counted the answers of edge handlers, `/metrics`, `/v1/openapi.json`, large refusals, or a WebSocket message that was still arriving. All are counted now.

**Tests.** `a_request_that_may_not_be_made_is_refused_before_its_body`, `unfinished_uploads_with_no_token_shut_out_nobody_who_has_one` and
`unfinished_websocket_messages_count_against_their_caller_and_whole_ones_are_freed`. Each failed before the fix.

**Cost.** One caller with no token can still use up the 16 MiB that all such callers share, and so refuse their large uploads and generated answers. Static files still go out. Speed was not measured.
