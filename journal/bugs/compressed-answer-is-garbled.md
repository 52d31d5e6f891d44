# `fetch` handed over compressed bytes as text

Found by a model tester, whose part was TypeScript apps.

**How it showed.** A route passed a browser's headers on, with its `Accept-Encoding`, and read the answer with `text()`. The browser got 200 and gzip's bytes.

**Cause.** Nothing decoded an answer.

**Fix.** The host decodes gzip, deflate, Brotli and zstd, up to 8 MiB, and removes the two headers that no longer hold. Asking only for `identity` would have been smaller, but object stores send what they hold whatever is asked.

Another model tester saw `fetch` fail on 120 headers or a folded one, and call a body that was cut short too large. Those were hyper's defaults and one error's wording, and are fixed too.

**Cost.** Two more libraries. A route that only passes a compressed answer on now sends it uncompressed, and an app that decompressed answers itself must stop.

**Tests.** `a_compressed_answer_is_decoded_within_the_limit_or_left_as_it_came_and_refused_as_text`, `an_answer_may_have_many_or_folded_headers_and_one_that_is_cut_says_so`.
