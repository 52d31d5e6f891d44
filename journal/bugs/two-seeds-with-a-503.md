# Two random stories in which a keyed write gets 503

**Open, and not traced.** Neither showed a loss or a wrong answer before it stopped. They are two of about 25,000 fresh seeds at `b19c39cb`.

| Seed | What it shows |
|---|---|
| 2021248916088 | Two nodes have just stood aside for their hung disks. A queue's `admit`, asked at 4.47 s, gets 503 at 8.47 s. |
| 432767293072 | Most wall clocks have jumped by three days. A register's `put` gets 503 after 0.4 s. |

A change to the core gives each seed another story, so write them as stories on that commit.
