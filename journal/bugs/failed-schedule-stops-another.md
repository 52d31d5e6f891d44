# One failing scheduled method stopped its object's other schedules

**Who found it.** A model tester. While `report` threw, `admit` ran 0 times of 20, and then 23 times in one second.

**Cause.** Each call was a message from the object to itself, so all its schedules and its own sends had one order.

**Fix.** Each schedule is a sender of its own, and its call goes straight into the task queue. While one has failed, later times add none. [The design](../schedules-and-visits-outlast-data.md) has the other options.

**What it costs.** Times that pass while a method fails make one late call, as during an outage. It begins at `finish-upgrade`, since 0.5.0 would show the method that sender as its caller.

**Test.** `a_method_that_fails_holds_up_no_other_and_then_has_one_late_call`.
