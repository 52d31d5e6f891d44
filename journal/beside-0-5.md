# Running beside 0.5.0, and what a stop and start meets

**Problem.** 0.5.0 ran beside 0.4.0 behind 48 gates on wire version 8. Several known losses and holes held only in that state. 0.6.0 runs beside 0.5.0 alone, so the gates could go. But a cluster of 0.4.0 can still come by a stop and start, and its folders then say "wire 8" before anybody has done what 0.5.0's `finish-upgrade` did.

| Held in mid-upgrade from 0.4.0 | After a stop and start |
|---|---|
| An owner of 0.4.0 erases an object at its deadline, whatever it is owed | Gone with that state |
| A deadline does not wait for an `ask` that 0.4.0 sent | **Met, and worse:** deadlines fall due during the stop, and pass before any shard has searched for old asks. Fixed |
| A reboot of every machine goes by wall clocks | Gone with that state |
| A long migration gets 500 where 0.4.0 leads | Gone with that state |
| A route's write with no key applies again, a backup may lack a client's order, and no node echoes | Gone with that state |
| A tenant's key signs for servers until it is reviewed | **Met, and worse:** with the gates merely deleted, `finish-upgrade` took such a cluster for a new one, and never reviewed its keys. Fixed |
| An erasure by 0.4.0's command is in one file only | The first node to ship writes the index. Until then it is as it was under 0.4.0 |
| The `private_hosts` of `node.toml` are open to tenants from before 0.5.0 | **Met, and open.** Closing it would fail those tenants' effects at the upgrade |
| `roost join` spends its token, and a node starts beside an app whose SDK is too old | Gone with that state |
| A node that is rolled back during `finish-upgrade` is shut out only afterwards | Holds for every upgrade, and is open |

These were found by reading the code with the gates gone, and the two fixes have tests.

## Old asks

| Option | Verdict |
|---|---|
| Hold a deadline until its own shard has searched | The receiver's shard is the one that knows, and it may be any |
| **Hold every deadline from the skip until `finish-upgrade`,** which first waits for every shard's search | Built. An object that is past its deadline is closing meanwhile, and `roost failed list` says what it waits for |

The hour for which an unsure ask counted is deleted. Tests: `so_does_one_that_fell_due_while_the_cluster_was_stopped_for_its_upgrade` and its neighbours, which plant 0.4.0's way of asking.

## Keys

| Option | Verdict |
|---|---|
| Keep the review in `finish-upgrade` | Users with `role: server` are servers until then, and a run that is cut short after the raise leaves no sign that the review is owed |
| Take the right at the skip, so that the key signs for users only | Built first, and wrong. A model tester showed a server's keyed write applied twice: its repeat after the stop ran as a user, who has other keys |
| **Refuse until an operator has said** | Built. A token of an unreviewed key with `role: server` gets 503, and `finish-upgrade` is refused until `roost key set --servers` has named each key. The doubt and `finish-upgrade --servers` are deleted |

A new tenant is refused until `finish-upgrade`, since its change would be applied as an old release's. Test: `a_key_of_0_4_goes_on_signing_for_servers_only_once_an_operator_says_so`.

## Also found

A second skip forgot the first. A folder that 0.5.0 had taken from wire 5 to 7 would have been recorded as skipped from 7, and applied old changes by later rules than its peers. The skip now keeps the earliest version.

## Tests that went with their state

| Test | Why |
|---|---|
| An ask from before the upgrade ends after an hour | That hour is deleted, and the ask is now waited for |
| Copies are fed as 0.4.0 does; claims wait for the upgrade; a route's unkeyed write passes until it | No such state. The last still checks the refusal and its count |
| A node does not start beside an older one with an old SDK; two tests of 0.4.0's keys | No such state |
| An export that 0.4.0 made in mid-upgrade | It now reads a recorded file |
