# Changing the wire without stopping the cluster

Messages are postcard, which is positional, and a link refused any wire version but its own. So one new field meant stopping
every node at once.

| Option | Why not |
|---|---|
| Each link agrees on its highest common version | A message may be relayed by a third node or forwarded to a leader, and a log entry is read by members that join later. Its author cannot know the readers, so each hop would need a translation for each message, and some things have no older form. |
| Tagged fields that an old reader skips | Every field of every message pays for a tag. An old relay decodes and encodes again, so it would drop what it skipped. Skipping a field of a vote is not safe by default. |
| **One version in force for the cluster** | Chosen. The others were reasoned about, not built. |

The version is a field of the cluster's map, so the core can read it, and it is raised by an amendment like any other. A build
speaks a range. Until the raise, a new build sends and stores only what the old one could, so it can be rolled back. Nodes hear of
the raise at different times, which is harmless: all of them already decode the new variants. No message gains a byte, and
the checks run only when a link opens or the charter changes.

The raise is a command, `roost finish-upgrade`. Raising by itself once the last node is upgraded would end the way back at the moment
when an operator first sees the whole cluster on the new release.

## Tests

`no_write_is_lost_on_the_way_to_the_next_release_and_back` runs two real binaries. The second is built with a feature that adds a
field and a message to the link's frames. Putting them in the core would have been closer to a real change, but would compile the whole core twice in CI.

The golden file is found by search: start from zeros, change one byte, and keep what decodes to a variant not yet seen. The first search found 83
examples and no request at all, since an object's key cannot be empty. Random padding was too slow. A decoder that fills in a
valid key found 264.

## Limits

- Rows travel as opaque bytes, so the golden file does not pin them. Nor does it see a swap of two fields of one type.
- No test can tell that a new variant's sender checks the version. That is for review, and for a run of the mixed test with both real releases.
- A node that is rolled back while `roost finish-upgrade` runs is shut out once its peers hear of the raise, not before. The command [fails and names it](bugs/commands-hide-what-is-exposed.md).
