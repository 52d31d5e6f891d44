# Behind a path prefix, a write reached another object

**Open.** Found by a model tester of the clients, in two runs of two on real processes.

**How it showed.** nginx had `location /roost/ { proxy_pass http://node/; }`. A write to the id `ann/../bob` succeeded, and changed `bob`.

**Cause,** by reading. In that form nginx unescapes and tidies the path before it passes it on.

**To try.** Have clients name such an id in the query too, and nodes refuse a mismatch. No fix has been tried, and it has no test.
