# The Rust client could not read a value that the node had stored

Covers `edge-leads/rust-cannot-read-deep-value`. Found by the model tester of the edge's leads.

**How it showed.** One entry nested 126 deep made its whole page of a log unreadable, on every protocol.

**Cause.** The node allows a value all 127 levels that `serde_json` reads. A result and its reply wrap it in more.

**Fix.** After a syntax error the client counts the levels, and reads again with no limit if there are at most 256 (`json.rs`). That covers calls, watches and
`request`. Reading the result apart from its reply would gain only one level, and having no limit would let an answer overflow the stack. A `RawValue` takes any depth.
The TypeScript client has no such limit.

An unreadable result also left its version out of the session, so a later snapshot could miss that write. The version is now read by itself.

**Test.** `a_result_that_wraps_the_deepest_value_can_be_read` and `a_write_whose_result_is_of_another_type_still_counts_in_the_session`, which failed before.

**Cost.** None for a reply that could be read before.
