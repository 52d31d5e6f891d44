# A visitor whose join had an unknown member never left

Found by a model tester of apps, in two runs of two in each language.

**How it showed.** A user joined with `profile: {nick, avatar}`, where the type has only `nick`. `on_leave` was kept as work that lacks `avatar`, and the count stayed up.

**Cause.** `on_leave` runs from a timer, so its arguments were judged as a build's, in which every ignored member counts. But they are the client's own text.

**Fix.** They are judged as a client's, by the members that some build has had. That also frees visitors who are stuck already, which storing the arguments as they were read would not.

**Cost.** None.

**Test.** `a_visitor_whose_arguments_have_a_member_of_no_build_leaves`.
