# `fetch` failed for a body that nobody read

Found by a model tester, whose part was the fixes to TypeScript handlers. It came with [the decoding of answers](compressed-answer-is-garbled.md), and was in no release.

**How it showed.** An app of 0.3.0 read only `answer.ok`, and its bank answered in raw deflate. After a roll the bank charged, and the callback heard `effect_failed`. A route that passed on 9 KB of gzip, 9 MiB when decoded, answered 500.

**Cause.** The host decodes before `fetch` resolves, and any error of that rejected it. In the Fetch standard only a read of the body fails.

**Fix.** Raw deflate is decoded. A 206, and any answer that cannot be decoded, keeps its bytes and headers, as in 0.3.0. `text()` and `json()` throw for it, since they would bring the garbled text back.
To fail every read, as the standard does, would still break the route.

**Cost.** `arrayBuffer()` gives such an answer's encoded bytes, and only its `Content-Encoding` says so.
Gzip with trailing zeros or with no end cannot be read as text, though Node.js reads it. Nor can plain text that claims to be gzip, which 0.3.0 read.

**Test.** `a_compressed_answer_is_decoded_within_the_limit_or_left_as_it_came_and_refused_as_text`. It has no 206.
