# Over HTTP/2, a 204 carried a body, and `Expect` was never answered

Found by a model tester, whose part was the assumptions that Roost makes of libraries and protocols.

**How it showed.** A route wrote, and returned a 204 with a body. curl reported a protocol error. A client that waited for `100 Continue` got 408 after 30 s.

**Cause.** hyper applies both rules to HTTP/1.1, and our HTTP/2 had neither.

**Fix.** The function that answers both protocols drops the body of a 204, 205 or 304. A stream sends its 100 once something waits for its body, so a request that is refused gets none.
The SDK's `Response` still takes a body with such a status, where the standard throws. To throw would fail, after their writes, routes that work today.

**Cost.** One lookup of a header for each HTTP/2 request that has a body.

**Tests.** `a_status_that_has_no_content_is_sent_without_its_handlers_body`, `a_client_that_expects_a_100_gets_one_only_if_its_body_is_wanted`.
