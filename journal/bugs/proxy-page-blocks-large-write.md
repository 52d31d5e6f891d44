**Open.** A proxy's own page at `/v1/time` holds up a TypeScript client's first large write.

Found by a model tester of [that request](first-upload-sent-twice.md), in that fix.

**How it shows.** If a proxy answers `/v1/time` with 200 and HTML, the write is never sent. Nothing is applied.

**A fix.** Not tried: send the write whatever the answer was. It has no test yet.
