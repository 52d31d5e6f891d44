# Mail goes only to a shard that has answered for its receiver

Mail was committed to a channel on a guess: the shard that its receiver last wrote from, or else its registrar. That
[stored cards outside a confinement](bugs/confined-messages-stored-outside.md), [hung checkouts behind a lost region](bugs/stale-mail-route.md)
and [filled the outbox](bugs/lost-region-fills-outbox.md). Now it waits in its shard's rows while `WhoHas` goes round (`tasks/addressing.rs`).

## Options

Only the chosen ones were built. The others were ruled out by reasoning.

| Question | Chosen | Not chosen |
|---|---|---|
| Where mail waits | Among the shard's held mail. One entry moves it to the outbox, so it is in one place at every cut, and exports read that space already | In the sending object: acknowledgements and passed-on mail have no rows there, and would keep it from retiring. Taking records back from the channel: it delivers twice |
| How long an answer holds | For the mail that waited when the question left, which a term and a number mark | For a second: most round trips would be saved, but a message sent just after a confinement would go to the old shard |
| Who may answer | A leader, after a roll call | A leader at once: one that has been replaced answers for objects that have left |
| If hint and registrar are silent | Ask the object's shard in each site, 16 sites a round, and other shards on alternate passes | The gateways' hints: they are in another layer, and for a distant object on another node |

Questions and answers change nothing, so losing or repeating them costs only time. Mail for one receiver leaves in the order in which it came.

The first draft found a receiver's rows by a scan of their prefix. For a busy receiver that passes every row removed since the last merge, so the leader keeps their names in memory.

## Cost

By reading, and not measured: each batch and each acknowledgement between two shards takes one more round trip and a roll call, and is written twice. So one pair of
distant objects needs three round trips for each 64 KiB, where it needed one. Mail that meets its receiver in the middle of a move waits for the next round, 100 ms or more.
A receiver that only the search finds costs each shard one unanswered round or two. After five rounds a shard searches for 500 receivers a second at most.
At first that paced every question, which [held up healthy mail](bugs/healthy-mail-queues-behind-lost-region.md) and [prolonged cuts](bugs/mail-trickles-after-cut.md).
The paced searches were [slow](bugs/search-misses-object-after-add.md) and [costly](bugs/search-storm.md) in an outage, and gave way to one pass over all shards.

The last release cannot be asked, so all this begins with `finish-upgrade`.

## Checks

2,000 simulator seeds passed. One story, `an_import_drops_no_message_that_a_deleted_object_has_yet_to_send`, failed by its own dice: it imported through gateways drawn at random while half
were cut off, and now drew five of those in a row. It uses one that is connected, and asserts the refusal's code.
