# Upgrades, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Until the upgrade is finished

   A node whose compiled-in classes have changed serves only once it has reached the cluster's ledger, so upgrade no node while a metro is down.
   If your own classes gained a method in the new build, `roost status` is then unhealthy until you `roost retire` it.

   It ends once every shard has found the `ask`s that 0.4.0 sent. If that takes over a minute it fails, and you run it again.

A deadline waits only on upgraded nodes. Until the upgrade is finished it also waits for its object's sends to be handled, waits an hour at most for an answer to an `ask`, does not wait for one that 0.4.0 sent and that has been handled, forgets its steps at a failover or a move, and is not listed.

## What `upgrade-folder` lists

   It reads all the node's data, fails if the build does not fit, and lists what follows. `--dir` may also name a folder of nodes' folders, such as that of `roost dev`.

   | It lists | Because |
   |---|---|
   | Each class with `expire_after` | The span will apply to all its objects, even those that an older build wrote. |
   | Each TypeScript app whose SDK is too old | It gets 503 until it is deployed again. |
   | Each tenant's key with no audience | Its tokens will need `"aud": "roost"`. |
   | Each member that rows or waiting work hold, and the build lacks | Those wait until you retire the member or deploy a build that has it. |
   | Each node that stands in for a sibling, as 0.2.0 could arrange | It drops that shard's log, which counts as one lost disk until it is filled again. |

5. `roost retire` each listed member that is gone for good, and any other that `roost status` or `roost failed list` names. The list can miss a shard's last writes, work
   that had already failed, and messages that were under way.

A member that was retired before 0.2.0 must be retired again. Older releases did not record that a build had brought it back, and a write would now erase it.

## Types that had no schema

Releases before 0.3 could store types that had only serde's traits. Add `#[data]` to those, and their rows and work are read as before, with two exceptions:

- The build may be refused because a member "is required, and stored values may lack it". Those releases took a member for optional if it had an alias, or stood beside a tagged, untagged or checked one.
  Give it `#[serde(default)]`, or raise the class's `schema` with a migration that does nothing.
- They recorded nothing inside a tagged or untagged enum, or a struct with a flattened member. If such a value has a member that the build lacks, even a read of it waits, since the member may have been renamed.
  `roost status` names it, and `roost retire` ends the wait. One inside a tuple or a recursive type may have to be retired again under its new name. So may one that an import names.

## Data from earlier releases

| From | What differs |
|---|---|
| 0.1.0 | The cluster takes its shapes from the first build that starts, so start it with the right one. |
| | An export is not one cut, and is not checked against the build. After its import a message may be lost or delivered twice, and an effect that was recorded after the export gets a new key. |
| | Larkspur's finished orders keep their cards until you call their `forget_card`. |
| Before 0.2.0 | A data folder has no label to say whose it is, so a node refuses it. `roost upgrade-folder` adopts it. So does an empty file named `adopt` in it, if you are sure that this node wrote it. |
| | An export counts as a `--class` file if all its objects are of one class and the app had others. If that is wrong, import it with `--all-classes`. |
| | An idempotency key that an edge handler used in a trusted call does not say whose it was. A repeat gets 422 `key_ambiguous`, with the outcome `unknown`. |
| | A tenant's key with no audience requires `roost`. |
| | Waiting work runs without a member that the app dropped back then. It waits for `roost retire` instead if it also lacks a member that the build reads, if a build has since changed the method's arguments, or if its class stored a type with no schema. |
| | An effect's key depends on the order of a flattened map. |
| | After a restore, Larkspur cannot find a charge to refund it. |
| Before 0.3.0 | Larkspur's charges have no label, so an audit cannot list them. |
| | A tenant may use compiled-in classes until it gets `--compiled-in no`. |
| | A row may be too large to import. An export then fails, and names the object. |

Tests open what each release stored, as `scripts/record-release` recorded it.

## Cases with no safe fix

- Rows from early releases that hold a member which was dropped from a tagged, untagged or flattened type that had no schema wait until `roost retire` names it. So does such work, if the app has since both dropped a member of its argument and added an optional one. `roost upgrade-folder` lists them. No safe fix exists: they look like a rollback or a renaming.

- Until `finish-upgrade`, an `ask` that an upgraded owner sent, and whose answer one of 0.4.0 took, counts as open for up to an hour. If its object's deadline comes meanwhile, the object gets 503. No safe fix exists: 0.4.0 cannot be asked. †

- After a rollback across a change of a table's key words that 0.3.0 admitted, or putting objects back across one in a class first deployed before the upgrade to 0.4.0 was finished, ranges that meet a lost word get 500. No safe fix exists: skipping the row would give wrong counts.
