# Members that a build lacks

Release d031bd6 merged what it took for a newer build's members into each rewritten row, as [stored shapes](stored-shapes.md) describes. Model testers
found six ways in which it guessed wrong, two of them with only one build. The merge is gone. A row is stored as it was written, and whatever
meets a member that its build lacks waits. [A second pass](members-that-no-shape-shows.md) closed the holes that testers then found.

| Option | For | Against |
|---|---|---|
| Mend each case of the merge | An old build goes on writing | An edit and a replacement are the same bytes, so some guess stays |
| Refuse every rollback past a new member | Nothing to check in a turn | A rolling deploy has old builds too |
| Wait | Chosen. A mistake costs time, not data | After a rollback, rows with the member take no writes until a roll forward or `retire` |

## Finding the member

There are two searches, since neither can do the other's job.

| | By the record (`gaps.rs`) | By a round trip (`round_trip.rs`) |
|---|---|---|
| Finds | A name that the record says this build lacks, unless its own shape surely reads it there | A member that is gone after reading and writing, and whose change changes nothing |
| Used for | Rows, clients' arguments, edge handlers | Work, parts of rows that hide their members, and classes whose schema is behind |
| Costs with one build | Nothing | A read and a write. If they give the same text, that is all |
| Why not everywhere | No record shows a hidden type, or work that the last release left | It would tax every row, and clients may send members of no build |

We did not use `serde_ignored` or a wrapper like it. serde buffers tagged, untagged and flattened types, and those are the ones in question.

A null counts unless the record shows a plain `Option` that is always written. Otherwise every row that the newer build had touched would wait.
A member with a default, or one that may be left out, can mean something by its null.

## Details beside the manifest

A finer manifest would have another digest, so an unchanged program would be a stranger to its cluster. And every node replays the same changes,
so d031bd6 must get the same record from them. It also drops any JSON member that it does not know when it passes a change on.

| Option | |
|---|---|
| Refine the old entries once | Needs rules for which coarse shape matches which fine one, and for exports too |
| Carry the details in strings that d031bd6 keeps | It would report them as routes that it lacks |
| Keep the manifest as it is, and add details that start empty | Chosen. The first details have nothing to clash with |

The details are sets of facts by place, so the record of many builds is their union. A build that is already serving at `finish-upgrade` adds its
facts without being judged: to end several running nodes at that moment would be worse than what they have been doing side by side.

`released_record.json` in the SDK's tests was written by d031bd6, and pins the manifest of every kind of type whose details differ.

## Evidence

`rollbacks.rs` puts structs, sets, maps, trees and every form of enum through three builds at random, by hand, message, timer, effect and `ask`. It
runs 60 seeds in CI. It fails on d031bd6, and passed 3,000 seeds here, with schemas and without.

On real processes, a cluster of d031bd6 took nodes of this build with the same program and with a changed one, went back, went forward and finished
the upgrade. The unchanged program, and Larkspur, added nothing to the record until then. Its export, with a waiting timer, was restored by this build.

## What it costs

| | |
|---|---|
| Availability | As above. A rollback also waits for one read of the ledger |
| The configuration | Each new build adds its description, which for Larkspur is 25,061 bytes. Its manifest alone was 4,997 |
| Time in a turn | Up to about a quarter more in the SDK, as below. The round trip of work and of hidden types was not measured |

`cargo bench -p larkspur --bench turns` on an idle AMD EPYC, as the median of three runs in µs. These turns meet no lacking member. The runs of one build
differ by 10% or more, and we did not look for where the time goes.

| Turn | d031bd6 | Now |
|---|---|---|
| Hold, 100 seats | 1.90 | 2.16 |
| Counts, 100 seats | 0.44 | 0.54 |
| Hold, 100,000 seats | 3.50 | 3.28 |
| Join | 1.40 | 1.42 |
| Post | 0.84 | 0.96 |
| Recent 20 | 6.85 | 7.89 |
