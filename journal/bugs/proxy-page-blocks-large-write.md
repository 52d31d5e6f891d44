# A proxy's own page at `/v1/time` held up a TypeScript client's first large write

Found by a model tester of [that request](first-upload-sent-twice.md), in that fix.

**How it showed.** If a proxy answered `/v1/time` with 200 and HTML, the write was never sent. Nothing was applied.

**Cause.** The page was parsed as JSON. That threw, which counts as no answer, so the client asked again until its time was up.

**Fix.** The body of that answer is not parsed. It costs nothing.

**Test.** "a proxy's own page in place of the time holds up no large first write", in `stamps.test.ts`.
