# Short rounds

All times here are [dilated](full-size.md), in milliseconds, and each is one run unless it says otherwise. Most ran beside compilers, which made work up to 45% dearer. The cost of client threads, which nothing here changes, shows by how much.

## The problem

At full size near writes took 12.9 at p99, of which the network has 7.4. Two thirds of the misses were on the two busiest owners, which each have 6% of all near writes. So the p99 is about *their* p85.

Their drivers were full, and a packet waited 0.85 to be read. A call's reply left 6.0 after that at the median. A provisional one took four rounds: the turn, the start of the leader's own sync, its end, and a second step of the runner to make the reply. The followers' reports were usually at the gateway already.

Elsewhere a call that came in a rest was not run until the rest had ended, so its entry left a whole batch later.

## The roofline

| A write from a neighbour, estimated | Least | With a batch every 0.44 |
|---|---|---|
| Client thread, in and out | 0.15 | 0.15 |
| Three waits for a packet: gateway, owner, follower | 0 | 0.66 |
| Three packets sent and read, at 0.03 | 0.09 | 0.2, behind others |
| Five wake-ups, and a step | 0.2 | 0.2 |
| The follower's sync, and the wait for the one before | 0.3 | 0.45 |
| In all | 0.75 | 1.65 |

The commit in three hops takes about 0.65 off that, since *beyond the path* counts four.

A round's cost is not what I expected. Visits to idle shards, timers and tables are about 5% of the driver, and tokio 2%. The rest follows the packets and the messages in them, from cold caches. By the profile, a packet costs about 30 µs at its two ends.
So a round cannot be made short by itself. It is short if it comes often, and then only the packets must be kept from coming as often.

## What was changed

1. **Only packets wait for a rest.** Every round takes calls and reports, posts parcels, starts a sync and answers. Only the batch waits.
2. **A rest ends with a sync** that ends within a quarter of it. A follower that syncs all the time then makes one batch for each sync, and its reports wait for nothing more.
3. **The node holds a provisional reply until the sync,** so the runner makes it at the seal. A sync wakes a runner only if a follower is ahead of it.
4. **Only the ack that completes a quorum wakes a runner.** The others go with its next parcel, within 20.
5. **Fewer messages about reports.** One asks a follower for all of an entry's. The leader's own notice waits up to 20 if all four followers report, where it waited 2. So a gateway that loses three reports of a busy shard waits longer.
6. **Parcels share one copy of the table of peers** for 2. Copying and freeing it was 3.5% of a median driver and 2% of its shard threads. This was not timed.

## What each gains

**No change here has a clean figure of its own for near writes' p99.** They shorten the stages that they were meant to. Where drivers are full, the total did not move by more than the noise.

Seventeen sites of two metros at 170,000 requests/s, in turn on a separate machine, as p50 / p99. Its host took cores away in all but the last two rows, and a time limit cut off the runs of 4 and 5.

| | Client threads, µs | Near writes | Owner replies, p50 | Follower reports, p50 | Packets |
|---|---|---|---|---|---|
| Before (`c2dd3edb`) | 97 · 92 · 92 | 6.8/12.6 · 6.3/12.0 · 6.0/11.5 | 2.5 · 1.8 · 2.1 | 1.00 · 0.82 · 0.90 | 1.60 · 1.73 · 1.80 |
| 1 and 3 | 90 · 94 | 6.0/11.6 · 6.4/12.2 | 1.4 · 1.5 | 0.86 · 0.93 | 1.85 · 1.74 |
| 1 and 3, on a calm host | 72 | 4.9/10.2 | 1.1 | 0.74 | 2.09 |
| And 2 | 77 | 4.8/10.2 | 0.98 | 0.65 | 2.14 |

Change 1 alone, on fifteen sites, gave a median of 4.9 against 4.8, in a run whose work was a quarter dearer.

At full size the busiest two owners' replies left after 3.2 and 3.6 at the median without 1 to 3. With them and a thread for near links it was 1.5 and 2.4.

Twenty-four sites of three metros at 260,000 requests/s, with 30% on one sale. The commit "Try the parts of that apart, by variables" has the switches.

| | Client threads, µs | Shard threads, µs | Their wake-ups a request | Near writes |
|---|---|---|---|---|
| 1 to 3 | 72 | 52.3 | 0.55 | 6.9/12.0 |
| **And 4 and 5** | 75 | 51.6 | 0.51 | 7.4/13.8, with the instrument in doubt |
| That, and a rest moves by half for a sync | 72 | 50.4 | 0.50 | 6.8/12.4 |
| 4 and 5, and only three followers race | 75 | 50.9 | 0.50 | 6.2/11.7 |

So 4 and 5 save about 4% of the shard threads, and show nothing in the time. Three racers look better, but one run is too few to give up a spare follower for.

### The length of a rest

Ten sites, one of which owns three objects that take 60% of 190,000 requests/s. It has 1 and 3.

| Longest rest | Beyond the path, p50 / p99 | Packets a request | Drivers' µs a request |
|---|---|---|---|
| 0.64 | 1.73 / 2.92 | 0.70 | 40 |
| **0.44** | 1.56 / 2.80 | 0.99 | 45 |
| 0.22 | 1.39 / 2.98 | 1.52 | 49 |
| 0.44, and client and shard threads wake a resting driver | 1.56 / 2.78 | 0.97 | 45 |

Halving the rest should gain 0.33 and gained half of that, since the drivers were then full. Packets cost far more between real machines, so it stays. Waking gains nothing, since a packet wakes the driver soon enough.

## Options that were not built

| | Why not |
|---|---|
| Send the reply with the entry, and have the leader report its sync like a follower | It needs a new message and a second path beside release 0.4.0. After change 3 the reply is about 1.0 ahead of the reports anyway |
| Two syncs in flight | The log's recovery rests on one. And the report would then wait for a batch instead |
| Shorter rests where gateways are far | Those are the nodes that are already full of packets |
| Write to gateways while the runner steps, and to followers after | About 0.25 on a full owner by my estimate, and its own clients would pay it |

## Wrong guesses

- That fixed work filled the rounds.
- That a call's four acks cost four steps, so that change 4 would halve the shard threads' cost. Acks already shared steps with each other and with calls.
- That change 1 would be free. Smaller parcels mean more steps, and each has a wake-up.

## What stands in the way

- **Packets in wide regions.** Where a sale's buyers are in three metros, each of a shard's four followers reports to over 20 gateways. On those 24 sites at 260,000 requests/s every driver was 94% busy, with 1.7 packets a request, and near writes took 12 at p99. Each gateway needs two reports. Asking only the three followers that are best placed for it is the next thing to try.
- **A step for each commit.** A call whose gateway is its owner's node still needs a second step, for the ack. The node could count the acks for it, as a gateway counts reports. Shard threads cost about 50 µs a request, where the same work on the driver cost about 30.
- **A full owner's driver,** at about 13 µs for each call that it routes. Its profile is flat.
