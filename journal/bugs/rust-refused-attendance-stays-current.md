# A Rust attendance said `Current` after its visitor was refused

Found by a model tester of the clients.

**How it showed.** A visitor's connection broke for 2.5 s in a room that had closed meanwhile. The new join was refused, and the status went back to `Current` with nobody present.

**Cause.** To a watch a refusal is a current answer, and an attendance is a watch that nobody reads.

**Fix.** An attendance or a listener is stalled while its last answer is an error. It costs nothing.

**Test.** `a_visitor_who_is_refused_on_joining_again_is_not_current`.
