# The simulator, and how we know that it looks in the right places

## The problem

The core's parts had never run together, and its hardest promises break
only in windows of a millisecond. A simulator that passes proves little by itself: it may simply
never go where the bugs are. So most of the work was measuring the simulator.

## Shape

- It drives the real `Node`, through the real wire encoding and log format.
- A node is stepped only when it has input or asks to be woken. A wrong `wake_at` then shows as a
  stall, where stepping every node on a tick would hide it.
- Each seed picks its own few kinds of fault and of traffic. With all of them at once, little would
  ever commit.
- Most worlds have five to seven nodes. A fault then nearly always hits a shard that matters.

## First measure: planted bugs

Seeds that caught each bug, out of those run. The second column has two changes: faults aimed at
the moment after a write, a candidacy, an election or a move, and a check of leases and of the
leader's log after every step instead of every 200 ms. They were not measured apart.

| Bug | Faults at random times | Aimed, and checked each step |
|---|---|---|
| Reply before the sync | 4 of 1,476 | 6 of 1,000 |
| Quorum of two | 5 of 561 | 8 of 390 |
| Unchecked lease | 10 of 251 | 8 of 164 |
| Vote during a lease | 2 of 697 | 8 of 514 |
| Vote by an unconfirmed member | 11 of 345 | 8 of 170 |
| Open output gate | 9 of 384 | 9 of 256 |
| Recovery in one round | 0 of 827 | 0 of 1,000 |

We had expected a reply before the sync to be caught in nearly every seed with a power cut. It is
not, because a sync takes half a millisecond, and three of five must be lost at once.

The one-round recovery needed a scripted story: a candidate freezes with all five votes in
its inbox, and thaws after the others have moved on. Even then every check passed. The node had
committed an entry that nobody else had, but no client had seen it. That added the check that
members agree on what is committed.

## Second measure: coverage

2,400 seeds ran 92% of the core's lines. Reading the rest found whole paths that random stories
never took: batches left open, as the real driver leaves them; confinement; timers and effects that
fail; and a node that is fenced while it still runs. With those added, the next 1,500 seeds found
two real bugs.

## Third measure: removing safety rules

We removed 23 rules from the core, one at a time, and ran 1,000 seeds on each. Twelve were caught.
The worst miss was the output gate's own check of the lease. A deposed owner steps down by itself
within a tenth of a second of its successor's election, and no random read came in between.

Two changes followed. Packets in flight are now lost when their link is cut or their sender dies;
before, whatever had been sent arrived. And a write that had to wait is at once read back through
every node. The missing lease check was then caught by 2 seeds of 3,000, and a chunk that is
acknowledged before it commits by 1 of 1,500.

Rates like those are why long runs matter, and why they are not enough. The lease check and four
more of the misses got stories that fail without their rule. One was already caught by a test of
the shards alone. Four removals still fail nothing: that a restarted member takes its vote as spent,
that a ballot names the candidate's incarnation, that a member is confirmed only once its entry is
synced, and that a snapshot's proof needs the lease. Each seems to be covered by a second rule or
by a margin of time, but we have not proved that.

## Bugs found

None lost a write or gave a wrong answer. We had expected otherwise.

| Bug | How often | Cause | Fix |
|---|---|---|---|
| A shard never elects a leader on a healthy network | 5 of 1,000 seeds | With exactly three confirmed members, two stood in the same term, split the vote, and timed out in step for ever | The later in the succession withdraws, and votes time out at random |
| An object is unreachable from some gateways for good | 1 of 30,000 | A shard that forwards requests had a stale idea of the next leader, and only the gateway was told so | The forwarder is told too |
| A new node never becomes ready | 1 of 1,500 | Its shards were founded on nodes that had been declared lost | Founders skip absent nodes |
| A confined object is copied outside its sites | 1 of 1,500 | Repair added a learner once the confinement was lifted in memory, and copied it the committed rows, which still held the object | Repair waits for that entry to commit |
| A shard serves, but no request reaches it | 16 of 70,000 | A drained node had told its peers to avoid it, and then had to lead again | A node that is leaving is still a last resort |
| An object crosses an ocean under even demand | 6 of 10 runs of 300 s | A fair coin passes any fixed lead in the end | The lead must grow with the challenges lost |

The forwarding bug showed that one closing read of each object is a weak check of progress: it
passes if any one path works. Now every call must be answered once the faults have ended, and
during an outage of a site and one more machine. The same bug then failed 3 seeds in 4,000.

That stricter check also found two things that are limits, not bugs. A node whose disk hangs sheds
load with a 429 once it is a checkpoint behind. And a write without a key ends as `unknown` if a
copy is lost while wall clocks are more than 5 s apart.

## One seed in 200,000

In seed 2007228 at commit ed6cdcc a site and one more machine were out, and one read got a 503 while
its object was answering others. Five copies in a row had got no answer, and the gateway had doubled
its patience after each. I first took that patience for the fault, and meant to cap it.

The trace showed that the copies had arrived. The replies went back by the lane, through a cut-off
sibling of the gateway. The gateway had long known of that cut, but the object kept moving, and each
new owner found it out for itself, by losing a reply. Its link even handed those replies back, and the
post dropped them. Now they take the other way. A verdict also resets the patience, since it shows
that the path works. A lower cap would have passed the seed and kept the loss.

## Two more in 100,000

100,000 seeds from 900000000 passed at `78c353c`. The next 100,000, from 910000000 at `d3e4c7b`, found two old bugs. So one clean run of
that size says little about faults this rare.

**A seed that never ended.** The process reached 16 GiB, and printed nothing, since a seed reports only when it ends. A limit on a
packet's size named it: 910032093. Our guess had been relays that disagree about the owner. They agreed. A relay whose hub fell silent
turned to the next, which was one of its own subscribers until that subscription lapsed. The object was unborn. The new hub answered
`Waiting` and a millisecond later pushed `Unborn`, the relay passed both back, and each undid the other for ever. With two such
subscribers the letters doubled on every round. Watching an object before its birth and losing one node is enough for the mild form.

| Option | |
|---|---|
| Bound the pushes between reviews, as hops are | A counter and a constant, and the letters still bounce until it is reached |
| Heed only the present upstream | Needs the upstream remembered, and a ring that is current could still spin |
| **Never push `Unborn`; give it only as an answer** | One condition. All that is pushed unasked then leads to the same state, so it ends in any topology. A watcher may poll once more |

The story sends 650 packets in two seconds, and sent 2,224.

**Seed 910064547.** A read got a 503 four seconds after all faults had ended. Its gateway's sibling had restarted, and duplicates of
packets from the earlier start were still arriving. Each made the gateway address its next parcel to that start, which the sibling
refused; the link then dropped the parcel without a word. This hit all four copies. Remembering which starts are over looked like the
fix, but starts have no order, and a link that guessed wrong would be deaf for good. The fault was the silence. A link now hands such
parcels back, as it does when a peer falls silent. That also mends the plain case, which no check had seen: a far site's first write to
an owner that has restarted took 728 ms, and now takes under 165. That was half of the fix. Seed 930079506, one in 250,000, then lost
its questions about a leader in the same way, since what was for the peer itself was still dropped, as if the peer were dead.

## Three in the next 300,000

From 920000000, with those two fixed.

**Seeds 920145663 and 920293437: a trail followed for ever.** A shard forwards a request four times and then tells the gateway where to go
on. If that fifth shard was a former registrar, it gave the way to the slot, which has no move number. The gateway's cache keeps the higher
number, so it kept the hint that had begun the trail, and every copy walked it again until the pointers lapsed a minute later. The
verdict now replaces the hint. A late verdict may replace a good one, which costs hops, and only after four forwards.

**Seed 920152188: a shard that never served again.** A repair had ended, and two of the new five were then lost, which is within the promise.
One survivor had the entry that ends the repair but had not heard that it was committed. So it also needed the old five, of whom three
were gone, and could not win. It was first in the succession, so it refused the other two, whose logs were equal and who could have won.
The first fix gave a tie to whoever needed fewer sets of five. A second reading, by a model, then built the same case with one more write on that
survivor, so that there was no tie and it still could not win. Voters already told a removed member of the committed membership,
and now they tell any candidate that is unsure of its own.

## Looking at the seeds that pass

A flood that stops short of filling the memory fails nothing, so we printed every 200 ms in which a world sent or stepped far more than
its requests explain. There was no other flood, but in 419 seeds of 100,000 a node was stepping without pause. A leader whose log was
full asked to be woken for a move that could not go on, and would have burned a core for as long as its disk was behind. The check for
spinning had allowed 5,000 idle steps in a row, and a heartbeat always came first. It now allows 300, and seed 4 fails without the fix.
At 20 it also fired in three seeds of 30,000 and one story, on bursts of work with no output that ended by themselves.

## Fresh seeds beside new work

A loop ran fresh seeds on each new commit while reserved ids, moves in one record and the commit in three hops were being built.

**Seed 211266 at `e2f96ce`: a request chased its object for 4.4 s.** Two disks had hung, which looked like the cause and was not. A hall was
deleted and created by turns, and each creation sent it to a birthplace: 32 moves while the request lasted. A move in one record is as quick
as the requests that are forwarded behind it. So they arrived together, the next creation in the queue sent the hall on, and the rest of the
queue was forwarded again. Moves by invitation had hidden this, since the object serves while it waits for the answer. An object now takes
that slower way if a request in its queue has been forwarded twice. Once would not do, since the registrar forwards every cold request. The
rule is in the move itself, so it holds for reservations and rushes too. That was half of the fix, and its story passed by the luck of its one seed: requests
that trail the object by a moment are never in its queue. A shard now also remembers for a second which objects such requests have missed there, and the story has thirty seeds.

**Seed 213742 at `e2f96ce`: a leader's time was 1,135 ms behind.** Its wall clock had stepped back by that much, and it had rightly kept its
own time. Then two peers' messages came a second late. A late message looks like a clock that is behind, so both vouched for the wrong clock,
which made three of five. A reading that fits the kept time now vouches for no other. Looking for more of the kind found that a node which
restarts with a wrong clock came only as close as the slowest reading of a majority, 1.4 s in the test. It now goes as far as two peers' times
prove, if most allow that. Dropping slow readings would have been simpler, but after a power cut they may be the ones that outvote two wrong clocks.

The check of leaders' times excuses one whose shard has too few members left to outvote two wrong clocks. It counted lost nodes and wrong clocks
over the whole cluster, so it also excused leaders whose own five were all there. It now counts the right clocks among each shard's voters. At first
it counted only their wrong ones too, and seed 770016366 at `9778d8f` failed it: two of six nodes were lost, and after a power cut the other four were evenly split.
One shard's three were two to one, but a node has one time for all its shards, and rightly took the earlier.

**Seeds 236363 and 236874 at `33041c6`: a link's own assertion.** A link had given its peer up, still heard it, and joined in its hedge. Then the
connection broke. The link forgot which start of the peer it had been speaking to, but only falling silent ended a hedge, and it was silent
already. Its next parcel would have gone by two paths to whichever start was there. A broken connection now always ends the hedge.

**A limit that is still wrong.** With faults and worlds drawn more harshly than usual, one seed failed with "a busy log does not move". Its two repairs had taken
four minutes, and the log had grown to 6 GiB at full scale, where the limit of 600 s assumes 4. The copy never stalled: 22 MiB a second, against 11 of writes, and it ended about
a minute late. A limit of 10 s and 150 s for each GiB passed that seed but failed at least seven of 400 floods, which we have not traced. So the limit stands, and a long run may meet it.

**Seed 780034253 at `6f7b53e`: the long run met it.** The check timed two moves as one. An earlier order was still moving the log when the last was given, at
128 s, and orders take turns. That move ended at 341 s. The last then began, with about 5 GiB, and ended at 804 s: 463 s after its start, and 76 s after the
limit. Our first guess, that pages were chasing the end of the list, was wrong. The limit is still 600 s, and now starts again, once, if an earlier order takes the log elsewhere first.
That changes no seed's story.

**Seed 780067769 at `6f7b53e`: a burst at a new leader.** It had the same message, but the limit was not at fault. At 217 s the shard was nearly whole, and its lead went
back to the anchor. A new leader slowed no writer for a follower that it had not yet heard. The writers who had waited then put more than the whole backlog into the log within
the 75 ms that two far members took to answer. Both needed a copy from the start, which took four minutes more and doubled the log. Such a follower now counts as behind until it
answers or is silent. With only that changed, the same story passes in 290 s. Our first guess was that the heir, just filled, lacked old entries. Withholding the handover did
make the seed pass, but no story for that guess would fail: a member keeps the entries of its copy.

Two things seen there are left. Three copies share one pace evenly, so a shard that lacked three members did not commit for 95 s, where one copy at a time would have taken about a third of that. And since
writers get half of a stream, each copy of a flooded log doubles it. The replay took ten minutes because each checkpoint of a simulated disk cloned its rows. With a persistent map it takes seconds.

## Pinned seeds became stories

Four tests replayed seeds that had once failed. A change to the core gives a seed another story, so such a test soon passes whatever the code does: the
one for copies passed with its behaviour switched off. Each now sets its situation up, and we saw it fail with one line changed.

| Story | Was seed | Fails when |
|---|---|---|
| A copy goes on as soon as its receiver has room again | 92000194, 92004080, 92005458 | The sender goes back only at its timeout; or the receiver asks again while it is still full |
| Slowed writers do not rush into one entry | 425 | An entry may outgrow the room that the debt leaves |
| Four members whose clocks are evenly split serve | 3396 | A tie does not take the earlier time |
| The same, split only over all of a leader's shards | 770016366 | That too; or the simulator's check counts wrong clocks in each shard alone |

**Seed 830096977 at `9b590ed` still fails, and is not traced.** After the scenario with stand-ins, node 0 returns with nothing of shards 17 and 23, and is not confirmed within 15 s. Both
shards serve, under node 5, and node 3 lags in its shards too. With a longer limit the seed passes, and node 0 is confirmed at 105.6 s, a minute after it started. So node 5 seems to send no copy for that long.
That scenario slows copies to 2 or 64 KiB/s and then restores the pace, and we guessed that the scheduler still owed time for pages at the slow one. But no single page was charged 10 s or more. Many
small bookings could add up to it, or the fault is elsewhere. A replay takes 3 s.

## Fresh seeds after the redesign of 0.5.0

A model ran 13,440 fresh seeds and 600 rushes while the last changes landed. They covered 127 simulated hours. No history failed its check.

| Commit | First seed | Seeds | Rushes | Failed |
|---|---|---|---|---|
| b0f5fb7a | 5000000; rushes 6000000 | 2,840 | 400 | Rushes 6000287 and 6000368 |
| a0b02448 | 5003000 | 1,400 | | 5003120 and 5003968 |
| That, with the fixes of those two | 5005000 | 120 | | |
| 5ecb8f51, with changes to gateways and links before they landed | 5006000 | 1,940 | | 5007686 |
| The core of 668c1e2e | 5010000 | 740 | | |
| 7def9333 | 5020000; rushes 6001000 | 4,920 | 200 | |
| ba8ccd64 | 5030000 | 1,480 | | |

| Failure | At fault | What changed |
|---|---|---|
| [A learner brought a false jump home](bugs/learner-carries-a-jump.md) | The system | A node goes by the shards in which it votes |
| [A paused candidate held up its recovery](bugs/paused-candidate-waits-as-long-again.md) | The system | Its allowance for slow voters ends at 4 s |
| [Both rushes, and seed 4010066](bugs/retired-leader-without-time.md#the-other-failure-was-the-simulators) | The simulator | Its operator counts no joining node's clock |
| [Logs that are ahead of every running clock](bugs/logs-ahead-refuse-true-time.md) | The system | Nothing. From 15f8515d to the end of that table the simulator excused it, so those runs may hide more such seeds |

Each has a story that fails without its fix. Four of the five failures were about the time, and none came from the changes that landed meanwhile.

A seed costs 1.3 to 1.6 s of a busy processor and a rush 2.4 to 2.9, so 10,000 seeds take about four processor-hours. We looked for a cheap way to run more, but the profile is flat: `memmove` has 5%, and no other function 3%.

## Ten thousand on one build

Seeds 5040000 to 5049999 ran on the core of 6d38835b, with no excuse for logs that are ahead. They covered 91 simulated hours. No history failed its check, and five stopped a shard for over 15 s.

| Seeds | Cause |
|---|---|
| 5040570, 5041761 and 5047186 | [Logs that are ahead](bugs/logs-ahead-refuse-true-time.md): each passes with that excuse |
| 5048605 | Four nodes wait for the time beside one that kept a false one, while the other ten have the true time. The simulator's operator gives no order. Not traced further |
| 5049614 | Not traced |
