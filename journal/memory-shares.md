# Sharing the memory for large bodies

A node had 256 MiB for large bodies, first come first served. [Anyone could fill it](bugs/anonymous-uploads-starve-tenants.md). The options below were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| One share for each caller | Sixteen users at 16 MiB fill the node, and a tenant can sign any number of users |
| A caller may take a fraction of what is free | One rule, but a crowd still drains it, and the manual could state no number |
| Close whoever holds the most | It ends innocent calls on a proxy's connection |
| **Fixed shares, nested** | A lone tenant gets only 192 of the 256 MiB |

A user's 16 MiB holds the largest result, 8 MiB, with room to spare. A server's 128 MiB is twice what a gateway lets be in progress at once. A tenant's users together leave its servers 64 MiB, and a tenant and the anonymous together
leave other tenants 48 MiB. Two greedy tenants can still fill a node. An admin has no share below the node's, since an import keeps 32 batches in flight. Where tokens are off everyone is that admin, so a test bed's limit has not changed.

## Answers to writes

A write has happened by the time that its answer's size is known. To reserve the largest answer on entry would allow a user two writes in flight. So the answer overdraws, and the next write is refused on entry.
Only callers who hold something are refused, so a purchase goes through whatever others hoard.

That leaves a burst that has all entered before its first answer: 1,000 writes with answers of 1 MiB. Past twice the caller's own share such an answer is dropped, and the caller gets 429 with the outcome `unknown`.
That is true, and a repeat under the key fetches the answer. Without it, memory has no bound. Overdrafts are bounded for each caller and not for a group, so that nobody loses an answer through others' greed.

## What is not counted

A body that something else refers to, such as a file in the binary, costs nothing more for each client. To count it would let an anonymous upload take the shop's page down. `/metrics` may overdraw for a like reason.
The numbers of calls in flight and of edge handlers are still limits for the whole node.

The shares take one lock for each large chunk. Small calls take it only for a write while over 16 MiB are held. The cost was not measured.

## Later changes

A model tester broke three of these rules. [Scrapes](bugs/anonymous-non-reader-blinds-metrics.md) no longer overdraw, [the anonymous](bugs/anonymous-get-bodies-close-public-pages.md) have a share each way,
and [an overdraft](bugs/write-answers-starve-tenants.md) counts against its caller alone.

Later still, [overdrafts got shares of their own](bugs/crowds-overdraw-without-limit.md), and [those who hold little a reserve](bugs/greedy-few-fill-a-share.md).
Among visitors, [whoever hoards is now closed](bugs/hoarding-visitor-shuts-out-others.md) after all.
