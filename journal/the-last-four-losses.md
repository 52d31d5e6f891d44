# The last four losses

After the [six rules were tried](trying-the-six-rules.md), the README still listed four losses and wrong answers. In each, the part that decided lacked a fact, and we had been guessing at it. Each fix gets the fact.

## Answers that lack a member

After a rollback, an answer could leave out a member that the newer build keeps in a field of its own or in any JSON. The [first fix](reads-that-could-be-written-back.md#members-that-no-rows-type-shows) went by arguments alone.
So it missed a member that was sent as any JSON or to a new method, skipped every callback and `ask`, and stopped unrelated classes once an app had dropped an argument.

With any JSON in both the argument and the row, two builds had the same description. Only a result's type told them apart, and nothing recorded it.

| Option | Verdict |
|---|---|
| Hold every class that takes any JSON, after any rollback | An outage. And the record cannot tell a rollback from a mended older build |
| Hold a method whose result lacks a writable member, for every object | The simplest, but an outage for objects that never had the member |
| Hold an answer when encoding drops a member of any JSON | One build may do that on purpose, and Rust's handlers drop it themselves |
| **Record the names in each result. Hold an answer if its turn finds data that no type lists, and another build's answer may have had it** | Built, in `unseen.rs` |

What waits is now worked out for each method when the record changes. So a rollback that adds a method and a field holds up only methods whose results grew, or are any JSON.
The caller plays no part any more. A turn whose callback will answer waits at once, which spares the failed work, and the arguments of a callback count as rows do.

- **Found on the way:** any JSON *inside* a typed argument did not count as any JSON, even for typed rows.
- **Found by the new tests:** a callback that had waited for the newer build was then cut down to the type with which its call began. And names alone missed a member whose name the result also had elsewhere, so results are recorded by path.
- **The outage:** an argument that the newest build lacks too now counts only in its own class. A turn that waits puts the path in `roost status`.
- **Results are recorded from `finish-upgrade` on,** since 0.4.0 would pass the change on without them, and a node would then propose its build for ever. A compiled-in build adds its own then, and a deploy brings those of the release that it replaces. A field of a build whose results are unknown counts as if they were any JSON.
- **Assumed:** if the argument, the row and the result are all any JSON, and only the code picks other members, the builds look like any harmless pair.

`write-back.test.ts` crosses two stores, four ways in and five ways out. A turn in a build that lacks nothing looks one key up in an empty map.

## Asks that 0.4.0 sent

0.4.0 keeps no record of an ask at its sender, so once the receiver has acknowledged it, the sender's deadline cannot know of it. The other way round, 0.4.0 may take an answer and leave our record, which then counted for an hour.
That hour was a loss as well: an answer that took longer found its object erased, and a story expected that.

| Option | Verdict |
|---|---|
| Hold every deadline until all shards have reported | One stopped shard would stop all expiry |
| Have the receiver withhold its acknowledgement | The old asks have been acknowledged |
| **Each shard walks its objects once and tells the askers. An asker with a doubtful record asks the receiver when its deadline comes** | Built. `finish-upgrade` ends only once every shard has delivered that news |

The news may pass the reply, so its record is doubtful too, and one question settles all kinds. The receiver answers only if it owes nothing and has no mail under way to the asker. The asker asks again whenever it changes, so nothing polls.
An object that moves in is looked at as it comes, for good, which costs a move one message for each asker that it owes.

**Before `finish-upgrade` there is no fix.** An owner of 0.4.0 erases at the deadline whatever is owed, and a receiver of 0.4.0 can neither tell nor be asked. The promise begins when that command ends.

A call to a closing object was retried for 4 s, and then told that the owner had not answered. After 2 s of closing the owner now says why, and the gateway passes that on at once. Shorter closings are still waited out.

## A flattened `None`

serde's flattening swallows the option before any serializer or deserializer of ours sees it. But the errors that it drops are of *our* error type. So a reader of our own (`complaints.rs`) sees each being made, and a missing member shows that the option can be `None`.

| Case | What shows it |
|---|---|
| Every member has a default and is skipped | No member is reported missing |
| An untagged enum, which hides errors too | The object's other members survive the fault. And a struct reads its own members before flattened ones, so the order of errors tells a later variant from an option |
| A result | The macro tries it if its type can be read at all |
| A type that no sample fits, as with an address or a UUID. We found this one by reading | The first real value is tried, and its turn fails |

To compare each written value with what is read back was the other way. It costs every write, and cannot see skipped members. A type that has passed now costs a write one load.

An option with no member of its own reads and writes every text as its content would, so nothing can find it without `#[data]`. A variant that flattens a plain struct, before one that takes the same required members, is refused though it is sound.

## A proxy's answer

Until a gateway had once sent `Roost-Time`, a call's form was proof enough. A cache was worse, since it replays that header too.

| Where to echo a fresh word | Verdict |
|---|---|
| A header of our own | Proxies drop those, and a browser would ask leave for it |
| The query and the body | 0.4.0 takes a read's unknown parameter for an argument, and a new URL costs a browser a preflight for each read |
| **`Accept`, and back in `Content-Type`** | Built. Both are standard, and browsers allow both |

An answer with another word is refused. One with none is taken only if a refusal under a new path comes without one too, which costs a client of 0.4.0 one request for each gateway. Nodes echo only from `finish-upgrade` on, or behind a balancer an old node's answer would be judged by a new node's refusal.

The price is that a mock server must echo, and about 60 bytes for each call over HTTP. That was not timed. Routes keep `Roost-Time`, since their handlers may want them cached. Something that copies the echo on purpose is an assumption, with a test in each client.

## A payment server that cannot list

That restore had no passing run. The operator must refund what was charged "since the export", and our script had taken the file's date. The cut is 0.2 to 0.7 s earlier, and the header gives it as `began`.
On five real nodes, with 30 buyers:

| Refunded from | Restores | Outcome |
|---|---|---|
| The export's end | 2 in a row | Of 784 orders, 29 were charged twice, and 15 had a charge and no seats |
| `began` | 3 in a row, 2 beside kills and swapped disks, 2 of one file | Each of 2,747 orders had one charge if it had its seats, and none if not |

The server and the cluster shared a clock. Larkspur's page and its refusal now name that time.
