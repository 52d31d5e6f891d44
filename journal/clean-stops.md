# Witnesses confirm a clean stop

## The problem

A restarted member counts only once three others have committed an entry that names it. With a site dead and two members
restarted, two were left. The shard then needed all five, or `declare-lost`, though no disk had come to harm.

A mark on the disk that says "stopped cleanly" does not help. A copy of the disk has it too, and may come back after the real one has gone on.

## The protocol

1. On SIGTERM a confirmed member falls silent for good, and tells the other voters.
2. Each that is confirmed, and whose log shows the same five voters and no change of them, becomes a **witness**. It keeps the stop in memory, and sends a random receipt.
3. After all have answered, or 300 ms, the member syncs the receipts at the end of its log.
4. Its next incarnation waits out the old one's promise, and shows the receipts. It is confirmed once more than half of the witnesses vouch, and at least two.

A witness vouches for one incarnation: the first that asks, or that an entry in its log names. It forgets the stop when its log takes a change of voters.

The first idea was to compare the incarnation, term, vote and last index. A receipt stands for all four: the log has no gaps, so a
disk that holds the receipts holds all that was logged before them. No vote is stored, as before. A restarted member takes its term's vote as spent.

## Why it is safe

Let *K* be vouched for, on a disk with the receipts of *I*'s stop. The disk has all that *I* acknowledged. So it is old only if an incarnation *J*
between the two has counted. Take the first such *J*.

- **Witnesses confirmed *J*.** It was for this stop, since *I* had counted after any earlier one, to which this argument applies in turn. Two majorities of one set of witnesses share one, who vouches once.
- **An entry confirmed *J*, under the same five voters.** Three of the four others synced it. *K* has two vouchers among those four, so one of them
  took that entry, after it became a witness and without restarting. It vouches for *J* or nobody.
- **An entry confirmed *J* under other voters.** Then three of the old five synced a joint membership. The stopped member had none in its log, so they are three of the other four,
  and one is a voucher. It was confirmed, so it had forgotten nothing. Either it had the change and was no witness, or it took it and forgot the stop.
- **A recovery confirmed *J*.** All synced its entry but those declared lost. If both vouchers are lost, the old disk is the third bad one.

So a member that is vouched for is Raft's ordinary restarted member, with its whole disk. A copy is vouched for only if nothing has counted since it was made, and it then lacks nothing.

## The model

`cargo test -p roost-check --test clean_stop` checks one member with `stateright`: two restarts, a copy of its disk, two log entries, a change of voters,
and a peer that restarts with an old disk. News of the stop may reach a peer at any later time. It has 1,239,711 states. It shares no code with the core, and
has no leaders, terms or recoveries: it checks only that a member which counts has all that it ever acknowledged.

| Without this rule | An old disk counts, because |
|---|---|
| The member is silent once it stops | it acknowledges something after the copy is made |
| Only a confirmed member asks for receipts | an old disk stops cleanly |
| …and not during a change of voters | it and two others commit the change, and the other two are its witnesses |
| A witness is confirmed | it has forgotten a change of voters |
| …and knows of no such change | new voters confirm *J* |
| …and forgets the stop at one | the same |
| Each receipt is fresh | a late repeat of the news makes a witness vouch again |
| It vouches once | it vouches for *J* and *K* |
| An incarnation that its log names comes first | an entry confirms *J*, and nobody has vouched yet |
| It forgets the stop when it restarts | its own disk is from before it vouched |
| More than half must vouch | two of four vouch for *J*, and the other two for *K* |
| …and at least two | the only witness missed the entry that confirmed *J* |

So "two members that stayed up" is not enough as it stands: with four witnesses it takes three.

A thirteenth rule, that a witness forgets the stop when a copy replaces its log, turned out not to be needed. A copy skips only what was committed without that
member. The code forgets all the same, since the ledger is replaced.

The simulator plants three of these as bugs, and each then loses a committed entry in a story. About one random seed in 25 stops nodes beside a dead site, and brings back disks that had stopped cleanly before.

## Measured

Ten real processes. One site is killed, and two members of its region get SIGTERM and start again. With `e6eafbd` their object had not answered
after 30 s. Now it answers 0.94 to 1.02 s after the start, in three runs, of which 0.9 s is the old promise. The stop took 0.35 s, where it took 0.05.

## What went wrong

The first stop brings a [stand-in](stand-ins.md). A second member that stopped during that change had no witnesses, and the shard waited for the dead
site after all. A story that tries each gap between the stops found it at 750 ms. A stop now waits up to 400 ms for a change to end, and a leader begins none that needs a member which it has seen stop.

## What is left

- A crash has no witnesses. Two crashes beside a dead site still need the site, or `declare-lost`.
- So does a stop of all members at once, since nobody stays up.
- A stop takes 300 ms longer while one of the node's peers is dead.
