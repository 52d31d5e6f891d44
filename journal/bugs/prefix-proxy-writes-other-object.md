# Behind a path prefix, a write reached another object

Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** nginx had `location /roost/ { proxy_pass http://node/; }`. A write to the id `ann/../bob` succeeded, and changed `bob`.

**Cause.** In that form nginx unescapes and tidies the path before it passes it on.

**Fix.** Both clients repeat a path that has an escaped slash in `Roost-Path`, and for a write in the query too. A node refuses a mismatch with 400 `bad_path`.

**Options that lost,** by reasoning. To put the path back would pass the proxy's own rules by. A node of 0.3.0 would take a new parameter in a read's query for an argument.

**Reads through a proxy that also drops the header** were left at first. One bit is enough, since no slash is still escaped in a path that has been unescaped and tidied.
So such a read starts its `roost-args` with a space, a tab and a space, which 0.3.0 takes as JSON's own spacing. It costs nine bytes. To send these reads as `QUERY`, whose query 0.3.0 ignores, would have failed behind proxies that lack that method.

**Left.** A node or a client of 0.3.0, or another client that sends none of these.

**Tests.** `a_path_that_a_proxy_could_change_is_repeated_in_a_header` and its twin in TypeScript failed without the fix. The node's `a_request_whose_path_a_proxy_has_changed_is_refused` was written after it. `so_is_a_read_whose_header_the_proxy_has_dropped_too` has the reads.
