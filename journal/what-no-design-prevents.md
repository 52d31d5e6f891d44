# Which known issues no design can prevent

## The problem

Seven losses and wrong answers were said to have no fix. One that truly has none belongs among the [assumptions](../docs/reference/guarantees.md#what-is-assumed). One that is only costly to fix is still a bug, and must stay on the list.
A model that wrote neither the code nor the arguments tried to refute each.

An argument stands if it shows two runs that look the same to the node that must act, and that need different answers. It falls if some design tells them apart, in bounded space, and keeps the other promises. Attempts are on paper unless they say otherwise.

| Issue | The argument |
|---|---|
| A late copy with no stamp applies again | Stands |
| Snapshots are stale after a pause that stops every clock | Stands |
| Two fenced nodes and two restored folders serve old data | Stands |
| A client's copy of a value drops members after a rollback | Stands |
| The time is late after members are paused | Falls, unless every machine in reach was paused |
| A hold that a resuming leader takes is short | Falls |
| Messages in a `HashMap`'s order change effects' keys | Falls |

## Those that stand

### A late copy with no stamp

| Attempt | Why it fails |
|---|---|
| Keep every key | The space has no bound, and the manual lets a key be used again. Any longer lifetime only moves the limit. |
| Keep a Bloom filter of old keys | One of fixed size fills, and then refuses new writes. |
| Read a time from the key, as in a UUIDv7 | That is a stamp, and a client need not make its keys so. |
| Judge by the connection's age, or by TCP's timestamps | A proxy can send the copy on a new connection. |
| Answer with a redirect to a stamped URL | Plain curl does not follow it, so that refuses curl. |

Test: `known_bug_a_copy_with_no_stamp_that_a_proxy_held_does_not_apply_again`, which is new.

### Snapshots after a hidden pause

| Attempt | Why it fails |
|---|---|
| Ask the hypervisor whether it stopped the guest | It would help where there is such a signal. The issue is about a pause that leaves none. |
| Have readers send their time | It would help our clients. curl sends none, and a watch's client sends nothing. |
| Shorten the proofs | A read can arrive in the first microsecond. |
| A round trip for each read | It [works](roll-calls.md#snapshots), and is an owner read. |

### Fenced nodes beside restored folders

The four have the disks and memory that they had before the fence, when they were a shard with one dead member and two clean stops. That shard is promised to serve.

| Attempt | Why it fails |
|---|---|
| Let a voucher's word expire | The whole story takes 30 s, and a reboot takes longer. |
| Change keys or certificates at a fence | The four still trust each other's old ones, and so may a client. |
| Keep a counter outside the folder | Restoring a machine's image takes that back too. A TPM's would hold, and is a new assumption about hardware. |
| Ask a fifth node first | A cluster of five with one dead has none. |

It takes four bad disks of five, where two are assumed. [A seconder that missed the fence's news](bugs/fenced-attesters-vouch.md) would make it three. The argument does not cover that case, and we did not try it, but it too is outside the assumption.

### A client's copy after a rollback

| Attempt | Why it fails |
|---|---|
| Pass unknown members through to the reader | A handler computes its result, so nothing says where they belong. A typed client would drop them anyway. |
| Mark the answer as partial, and refuse that session's writes | curl has no session, and another process may do the writing. |
| Let reads go on, but refuse every write of that type under the old build | This came closest. But the client can write after the roll forward, when a value without an optional member is lawful. |

Refusing the read does prevent it, and breaks the promise that reads go on.

## Those that fall

All three pauses had one argument: a machine whose clocks stopped is in the state of one that ran, so it acts alike. That holds only until it hears a machine that did run. A snapshot read is answered before then. The other two are not.

### The time after members are paused

Another metro's clock measures the pause, and nodes [already ask for it](measured-outages.md) after a boot. A running node does not ask. In the simulator, five members that were paused for 40 s stayed late beside a metro that ran on:
`known_bug_a_metro_that_was_paused_catches_up_with_another_that_ran_on`. That metro's *time* may be wrong, but what its monotonic clock counted between two messages is not, and every message already bears that.
Likewise, two members that ran on can show three paused ones how long they stood.

Holds need not lose what is made up, either, if spans went by a stopwatch and not by dates. That would change every `turn.now() + ttl`.

What stands is narrower. If every machine in reach was paused, the readings are those of a jump of the wall clocks, so any rule is late in one run or early in the other.

### A hold at a leader that resumes

The hold is not answered until two other members have it, and they ran on. If the leader waited for a [roll call](roll-calls.md) before any turn that reads the time, that time would be no earlier than the request.
We tried it by making an owner read just before the hold, in the known bug's story. The hold then passed: `one_that_it_takes_after_an_owner_read_does_not`.

That would add 2.6 ms to a near write of 3 ms, so it was not built. Followers that refuse an entry whose time is far behind theirs might do it for nothing, but the leader would have to give up an entry that it has logged. That was not tried.

### Messages in a `HashMap`'s order

[The proof](bugs/hashmap-order-changes-keys-through-messages.md) covers only names that the *sender* gives, and takes it that the order cannot be pinned.

- It can. The standard library seeds each thread's tables once, through `getrandom`, which a program may define. We walked a set of 20 on 3,000 new threads, in three processes. That gave 3,000 orders, and one order with a fixed `getrandom`.
  A thread for each turn cost 35 to 150 µs on a busy machine. A sandbox that supplies a turn's randomness needs no thread. The seed would have to be secret, and to follow from the turn's lineage.
- That file's own prototype, in which the receiver counts, got all 20 keys right. Its rows had no bound, but the way to drop them is untried, not impossible.
