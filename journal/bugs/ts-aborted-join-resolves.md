# An aborted `attend` resolved as if the visitor had joined

A model tester of streams found it by reading, and a test confirmed it.

**Cause.** A watch ends quietly when its signal aborts, and `attend` took that end for its first answer.

**Fix.** It rejects with the signal's reason, as a call does. `listen` still resolves, to a listener that has ended, since that claims nothing.

**Test.** "a visitor whose join is aborted is not told that they are present".
