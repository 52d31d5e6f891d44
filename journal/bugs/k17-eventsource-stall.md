# A page could not see that its watch had stalled

Known as K17, and shown in Chromium by the model tester of clients, as `K17-eventsource-stall`.

**How it showed.** A page's node was cut off and the hall sold out. After 30 s the page still showed two free seats, and its `EventSource` had given no sign. The shop's own page also showed old
counts as live. By its code it would also show 0 free, 0 held and 0 sold if its first answer took over a second.

**Cause.** A stall was a comment and a header, and `EventSource` hides both. Nothing at all said that a stall had ended if the object had not changed.

**Fix.** Browsers get the events `stalled` and `current`, and one of them every 5 s, since a dead path sends nothing. Others get the comment `: current`. The shop's page gives each watch an `onStatus`,
says what may be out of date, and dims the seats.

**Rejected.** The events for everyone: the last release's Rust client takes any named event for an error. Events with empty data would slip past it, but not past a script that parses each `data:` line.
Knowing a browser by `Sec-Fetch-Dest` alone: browsers send it only to HTTPS and local origins, so the `User-Agent` counts too.

**What cannot be fixed.** A page that listens only for messages still cannot tell. The manual has the few lines that it needs.

**Tests.** In Chromium, in `apps/larkspur/web/test/truth.test.ts`: "an EventSource hears when its watch stalls, and when that ends with no change" and "the page says when its seat counts are not current, and when they are again".

**Cost.** A quiet stream to a browser is written every 5 s and not every 15 s. Not measured. A page that parses the stream by hand must pass over events that it does not know.
