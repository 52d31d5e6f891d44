# Trying the new features

The tester was a model that had written none of Roost, and read only the manual and `--help`. It used a debug build of `258cc2fb`: five nodes from `roost init`, and later a sixth, on one busy machine, with PostgreSQL 15 and a mock sign-in service. It judged no speed.

## What was found

**Killing every node just after a move left a gap in the backup,** though the store stayed up. Each feed then stopped until `--resync`, as it should at a gap. That happened in 3 of 4 rounds with moves, and in none of 6 without. No write was lost.
The feed's author traced it to a name: the feed's notes shared a space with the row that has members keep their unshipped log.
With that fixed, the same script left no gap in four rounds.

Smaller things, in that build:

- `roost restore` of a migrating object changes nothing, but says that the object was deleted, imported or stalled.
- `roost changes --follow` exits if PostgreSQL or the cluster is down at its start. The manual now says so.
- While the sign-in service is down, a token with an unknown key gets an `unknown_key` that is not retryable.
- The claim `roles: [["gate"]]` satisfies `claims: { roles: "gate" }`. That is fixed.
- `roost status` writes a migrating object as `odefault/big/a`.
- For 3 s or more, a node that had just joined answered with the retryable `old_build`.
- The manual said that every caller under `roost dev` is a server. It did not give a route's `allow` values, the form of `turn.caller`, or that a schedule needs `timeZone`.

## What held

| Part | Tried | Result |
|---|---|---|
| The feed | About 24,000 calls with odd ids, keys and values: NUL, quotes, 3,900-byte keys, 100 levels. Deletes, moves, restores, migrations, a site added and removed. Readers were killed 32 times, PostgreSQL 3 times, and single nodes 7 times or more | Two PostgreSQL schemas and a JSON file equalled `roost get` in all 192,046 rows before the gap, and in all 446,337 rows a minute after a resync. The count of a migrating table was never partial in 195 samples |
| Migrations | Objects of 63,000 to 70,000 rows. The owner was killed in each of the three parts. Others were moved, deleted, restored, or threw halfway and were mended | Nine migrations were checked row by row. Each applied once, as did the writes that waited |
| Watches | 327 watches that used a row in different ways, such as spreads, `in`, getters, proxies and `__proto__`, over 78 writes | All 7,832 answers came to equal an owner read |
| Sign-in | 362 checks of visitors, other users, claims and bad tokens, by owner read, snapshot, watch and route | Only the nested list was unexpected. Keys stayed good through an outage, and a dropped key stopped within 65 s. No write after a token's expiry, or after a deploy that closed the method, reached its watch |
| `roost each` | 3,000 objects. It was killed 9 times, run twice at once, and resumed as another caller | No object was called twice in a run. The other caller got the doubt `repeats` |
| Schedules | One every 10 s for 12 minutes, through moves, failovers, deploys and 11 kills of every node | 73 calls for 73 times |
| Bad input | About 40 odd or wrong uses of `each`, `set`, `changes` and `schedule` | None did harm. The feed left alone a table that it had not made |
| Adding a node | After `roost set cors_origins` | Its first answer had the CORS header |

## Not tried

Buckets, TLS to PostgreSQL, erasure, confinement, partitions, power cuts, a real browser, visitors' rate limits, daylight saving, Rust classes and upgrades.
