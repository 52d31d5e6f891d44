# `fetch` failed for a body that nobody read

Found by a model tester, whose part was the fixes to TypeScript handlers. It came with [the decoding of answers](compressed-answer-is-garbled.md), and was in no release.

**How it showed.** An app of 0.3.0 read only `answer.ok`, and its bank answered in raw deflate. After a roll the bank charged, and the callback heard `effect_failed`. A route that passed on 9 KB of gzip, 9 MiB when decoded, answered 500.

**Cause.** The host decodes before `fetch` resolves, and any error of that rejected it. In the Fetch standard only a read of the body fails.

**Fix.** Raw deflate is decoded. A 206, and any answer that cannot be decoded, keeps its bytes and headers, as in 0.3.0. `text()` and `json()` throw for it, since they would bring the garbled text back.
To fail every read, as the standard does, would still break the route.

**Cost.** `arrayBuffer()` gives such an answer's encoded bytes, and only its `Content-Encoding` says so.
Plain text that claims to be gzip cannot be read as text, though 0.3.0 read it.

**Padded gzip.** At first that held too for gzip with trailing zeros or no end, which Node.js reads: the library's decoder refuses both. Each member is now inflated by itself, and what there is of its trailer is checked.
One that is cut within its data still throws. Node.js would give half a text, with no sign of that.

**Test.** `a_compressed_answer_is_decoded_within_the_limit_or_left_as_it_came_and_refused_as_text`. It has no 206.
