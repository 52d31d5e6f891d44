# Without `Roost-Watch`, a Rust watch never reached a third gateway

Found by a model tester of the clients, behind an nginx that hid that header.

**How it showed.** With the first two of three gateways cut off, a watch went back and forth between them for 50 s, and never ran out of patience.

**Cause.** A stream that opened stalled counted as connected, so each began a new round of attempts.

**Fix.** An attempt reads the stream's first bytes, and fails if they say `: stalled`. A healthy stream sends its first answer with its head, so that costs no wait.

**Test.** `a_watch_passes_over_all_streams_that_open_stalled_though_no_header_says_so`.
