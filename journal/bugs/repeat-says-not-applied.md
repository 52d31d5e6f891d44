# The repeat of a write that had applied was told that it had not

**Found by** three model testers apart, of purchases, releases and histories: `repeat-after-deploy-says-not-applied`, `applied-repeat-says-not-applied` and `keyed-repeat-after-rollback-says-not-applied`.

**How it showed.** A keyed write applied, a deploy changed its method or removed its route, and the repeat got 403, 404, 409 or 422 with `not_applied`. A caller who believes that pays again.

**Cause.** The gateway judged by today's code, before anyone had looked at the key. And it kept a list of the errors that are in doubt, to which each feature should have added.

**Fix.** The list is gone. Under a key, every error that does not come from the object is `unknown`. I first meant to except requests that cannot be read, since no send of those can have applied. But a proxy can cut a repeat's body short.

**The first answer.** A keyed call that today's code would not run as a write now asks the owner what its key holds, by the new operation `Recall`. That covers a method that has become read-only, a user's arguments that no longer pass, and a server's method that is gone.

| Option | Verdict |
|---|---|
| Send every keyed call as a write | It needs no new wire. But reads would be logged, and a program that gives a read and a write one key would get `key_reused` |
| Leave the key on the read | One trip. But a missing method has no read, and an owner whose code differs could run it |
| **Read, and then recall** | Built. In that order, a try that applied before the read is found |

An empty record does not stop a try that is still on its way, and a rollback could let that apply. So a read's refusal under a session's key and a stamp is sent again as a write, which records it. Under any other key it is `unknown`.
Until `finish-upgrade` there is no `Recall`, so a method that has become a read and succeeds gives today's answer.

**Cost.** A call of a read-only method that bears a key takes two trips to the owner. A first try that is forbidden or malformed now says `unknown` too, where `not_applied` was true. The clients do not turn that back, since a proxy may have repeated even their first try.

**Tests.** `outcomes` in `roost-node` has the table of errors, over HTTP/1.1, HTTP/2, sockets and routes.
`repeats` in `roost-sandbox` has the table of changes to a method, by plain requests and by the Rust client over each protocol. Larkspur's `client.test.ts` has the TypeScript client's rows, over HTTP and on its socket.

**What a model tester of the fix found.** `Recall` gave out the mark of a postponed call as its result, with a 200. That is mended, and the story is `a_call_that_never_finished_has_no_answer_to_recall`.
A client of one's own that sent its session's headers with every call found a refused read kept as a write: it got the old refusal again, and `key_reused` for its next write.
Now only a call with a stamp too is kept, as those of Roost's clients are, and the stamp goes with it, where it had been dropped. A client that stamps its reads and does not raise its sequence for them still meets this, as `known_bug_a_stamped_read_that_is_refused_leaves_its_sequence_for_a_write` shows. Its request is the same as one of 0.3.0's clients. To mark the record, so that another call may replace it, was not tried.

**0.3.0's client cannot be spared.** It knows a refusal only by `not_applied`. After a postponed run that changed something, that is plainly false. For a read under a key of the caller's, it is false if an earlier try is still on its way, and meets a build in which the method writes.
Only a record would stop that try, and it would refuse the write for which the caller meant the key. So both stay `unknown`, and that client's `attempt()` throws them.
