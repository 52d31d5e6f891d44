# An expiry made a schedule miss its times

**Who found it.** A model tester. With a span of 5 s and a time every 10 s, none of six times had a call.

**Cause.** An expiry drops all timers, and nodes set a schedule again only about once a minute.

**Fix.** An expiry sets the schedules' timers again in the same write. The next span counts from their next time, or an idle object would expire once in every span.

The tester suggested refusing a class that has both. That would break apps that follow the manual.

**What it costs.** The object of a schedule stays in listings after it has expired, with no data. It may have one more write for each time.

**Test.** `an_expiry_stops_no_schedule_and_does_not_come_again_before_its_next_time`.
