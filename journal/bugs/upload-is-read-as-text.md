# An uploaded file reached a route as text, with its bytes destroyed

A model tester found it, with Chromium and 0.5.0.

**How it showed.** A file's name was not UTF-8 or ended in a backslash, or its field's name had the word `filename`. `formData()` gave a string, with U+FFFD for each byte that was not UTF-8.

**Cause.** `multer` gives no file name if it cannot read one, just as for a part that has none.

**Fix.** `multer` still splits the body, and we read the headers' parameters. Any part with `filename` or `filename*` is a file. Browsers escape nothing by a backslash and some libraries do, so a quote closes a value only where the parameter ends. A boundary with `=` or `/` now works too. It is in the host, so old bundles gain it.

**Cost.** None.

**Test.** "an uploaded file keeps its bytes however its part is named".
