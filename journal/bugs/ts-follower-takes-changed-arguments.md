# A TypeScript follower gave another list's entries

Found by a model tester of streams.

**How it showed.** A program followed a list with the argument `of = { team: "red" }`, and then set `of.team = "blue"`. The follower gave all the entries of the blue list, with no error.

**Cause.** `follow` made a shallow copy of its arguments, and encoded that anew for each page. [The same mistake in `watch`](ts-watch-follows-changed-arguments.md) had been fixed.

**Fix.** It copies the arguments by way of their JSON when it is called. That costs one more encoding for each follower.

**Test.** "a follower keeps the arguments that it was given".
