# Clocks that were too slow to follow came to seem near enough

Found by a model, as a unit test. It takes three wrong clocks of one shard.

**How it showed.** Four clocks stepped back by 10.14 s, which is disputed. Three of their nodes then fell silent, and the others began to steer towards those clocks. One step brings them within 10 s, so the time would then follow them all the way.

**Cause.** A reading is a range, which grows by an eighth of its age, and the limit of 10 s was measured to the nearest end. For a clock that is behind, that is the end which grows.

**Fix.** Whether clocks are too far behind is judged by their best guesses, which do not move with age. Steering and disputes use that one measure, or some offsets would get neither.

**Test.** `clocks_that_are_just_too_slow_to_follow_steer_nobody_as_their_readings_age`.
