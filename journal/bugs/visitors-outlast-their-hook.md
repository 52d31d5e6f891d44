# Visitors could not leave once their class had lost its last `on_leave`

This was a known issue, which model testers had found.

- **How it showed.** After such a deploy, each object with visitors kept a failed `~presence` timer, even if the method that counts them out was still there. A `World` panicked at `leave`. A Rust build gave no warning.
- **Cause.** Only a class with an `on_leave` got the hidden method that ends visits.
- **Fix.** Every class now answers to it. It is not added to their descriptions, which would make each deployed build a new one. A node also logs, as its build is admitted, the methods and effects that it lacks of earlier builds.
- **Left.** If the deploy removes the leaving method too, each visitor's call of it is kept as failed work, like any timer whose method is gone. To drop it would leave the counts wrong after a rollback.
- **Test.** `a_visitor_leaves_though_nobody_can_join_any_more`. None checks the line in the log.
