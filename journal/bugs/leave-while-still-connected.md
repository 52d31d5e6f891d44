# `on_leave` ran for an attendee who was still connected

**Open.** It gives a wrong answer, and has no test yet.

**Who found it.** The check `stayed` of the outside checker, in one of five runs on 329922e4. The command was `run.py chaos --world split --works --sessions 12 --lend --power --spans moody --seconds 45`, and its seed was 791733.

| Seconds | One object, and one attendee |
|---|---|
| 19.0 | It attends at gateway `b1` |
| 19.9 and 20.4 | The object is put back, and then deleted |
| 23.0 and 25.7 | It attends at `a3` and `b2` too, and both are answered and called current |
| 27.3 to 30.3 | `a3`, `b2` and `a1` are paused, for up to 2.2 s each. A partition is ordered at 29.5 |
| 28.9 | Its connection to `b1` closes |
| **29.9** | **`on_leave` runs** |
| To 41.0 | `a3` goes on calling its connection current |

So the object acted as if `b1` had its only connection. **The cause is not traced.** One guess is that the later gateways' joins were not stored. The checker's reading was not verified either.
