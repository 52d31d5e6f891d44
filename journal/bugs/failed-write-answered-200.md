# A browser's write that was turned away got HTTP 200

Found in this round by a model tester of the clients, and reported as `failed-write-answered-200`.

**How it showed.** A page sent `Accept: application/json, text/event-stream` with its writes, as a wrapper does that serves calls and watches. Past the tenant's quota,
30 of 30 writes got 200 in Chromium, and the cart had 5 items.

**Cause.** `EventSource` gives up for good at any other status, so a watch's retryable refusal is a 200 with a `problem` event. That exception went by the headers alone.

**Fix.** It now needs a GET of an object's method, which with that header is always a watch.

**Test.** `a_browsers_write_that_is_turned_away_gets_an_error_whatever_it_accepts`.

**Cost.** None. A watch by `QUERY` comes from `fetch`, which can read a status, and now gets one.
