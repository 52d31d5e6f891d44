# A gateway that resumes after a long pause applies old writes again

Covers `clients/thawed-gateway-replays-writes`, found by the model tester of clients, and that tester's lead of a paused proxy.

**How it showed.** One node was paused while clients called it. They failed over, and had their answers within 1.2 s. When it resumed after 961 s, a ticket was
added twice and a register went back from "new" to "old", in 3 runs of 3. A pause of 30 s did no harm.

**Cause.** A try that its client gave up stays in the paused node's socket, and carried no age. The node counted its time from when it read it, and by then
the owner had forgotten the key. A try could wait in the same way in a gateway's own queues, in a node that relays it, or in a proxy.

**Fix.** One rule: a try of a keyed write runs only within a minute of when it was sent, and a key is kept a minute longer than is promised.

- Each try bears a stamp in the cluster's time. An owner that has no record of the key refuses a stamp that is over 45 s old or 10 s ahead. It also raises the
  horizon of `dedup/attempts.rs` whenever keys expire, so a stamp stays refused if the time is set back. Moves and deletes already carry that horizon.
- The stamp travels in `Delivery::attempt`, which keyed writes left empty and d031bd6 ignores for them. The refusal is the old `BadStamp`. So nodes send nothing
  new, and the fix works in a mixed cluster wherever the gateway is new. Until `finish-upgrade` the gateway also judges a client's stamp itself.
- Both clients hear the time from a node, carry it on by their monotonic clock, and stamp each try. A client that has heard none sends 0, which a new node
  refuses with the time and an old one ignores. A write that is in doubt is given up once the cluster's time is ten minutes past its first stamp, which
  covers a client whose own clocks were stopped.
- For other clients the gateway makes the stamp. Each connection knows when the node last ran, a write from it is dropped if that is over 20 s ago, and a node
  that notices such a pause closes all connections, accepted or not. A pause that stopped the monotonic clock shows as a leap of the cluster's time.

**What cannot be fixed.** A copy with no stamp that a proxy holds past its key's life is byte for byte a new write under a key that may be used again.

**Tried, and dropped.**

- One stamp for all tries of a call, good for 14 minutes, as the review proposed. A second process may repeat `call_once` in minute 14 with a new stamp, and a
  proxy need then hold it for only two minutes. It also left a laptop that had slept with a stale stamp that it could not replace.
- Stamping by the gateway's time with no correction. A node whose time is late would have refused every keyed write for good. So the gateway still learns the
  shard's time from a refusal, and gives up instead only if it has just suspected a pause.
- Noting on each socket when it was last found empty. The runtime answers that from a cache, and after `SIGCONT` timers can fire before it has polled.
- The time in a header of the refusal. A proxy that hides unknown headers would have stopped all writes, so it is in the body.

**Cost.** A client's first write takes one more round trip to its gateway, and counts twice against its rate, unless it has read before. A pause of over 20 s
ends that node's connections and watches. Replies under `/v1/` have one more header, and keyed tries about 9 more bytes between nodes. A call that is in doubt
while the time is set by over ten minutes ends as `unknown`. The cost in throughput was not measured.

**Tests.** `stories/late_copies.rs` in simulated time: a paused gateway, one that was retrying, stopped clocks, a proxy's copy after a move and a delete, and time
that goes back. `late_copies.rs` of `roost-node` pauses a real node with writes in its sockets. `stamps.rs` and `stamps.test.ts` test the clients.
The 17-minute script holds on real processes, with these clients and with those of d031bd6.
