# A watch is current only until a time that it has been given

## The problem

A watch counted as current until word of a stall reached it. That word crossed the keeper's thread, the driver, the watches' thread, the fan-out and the socket, and any of them could hold it up.
Four patches each covered one place: a guard thread, the time of the keeper's open job, a stall that skipped a crowd's beat, and a pong that went last after a silence. The simulator ran none of them.
Model testers then found [two more places](bugs/pong-vouches-for-old-answers.md), and a model's review named the shared cause.

## The design

- **The core publishes when each proof ends, and never that a watch is stalled.** A watcher compares that time with the clock whenever it looks at its feed. The simulator does the same.
- **A settled watch goes by a `VersionProof`, of which its object has one.** It shares the stream's proof while the copy has the version that the watches were told of. The keeper cuts it loose before it takes the next proof.
  So an idle object costs no message, and if news of a change is stuck anywhere, the old version's proof runs out.
- **A transport vouches only after a look.** A heartbeat follows its own watch's look. A ping makes every watch of its socket look, and the pong follows what they find. No waker is trusted.
- **Both transports take their looks from `Watching`,** which checks the caller's right in each, and gives one every 3 s.
- Topics and visits have proofs too, counted from when their last good renewal was asked for.

## Options

These were reasoned, not built or measured.

| Option | Against it |
|---|---|
| Mend the keeper's time, and queue every pong last | A fifth and a sixth patch. Watchers that wait for a beat or a slice are not in the queue. |
| Send each object's renewed proof through the queues | 100,000 idle objects would each cost a message a second, which resting copies were built to avoid. |
| Let watchers read the stream's proof directly | It goes on growing while the news of a change waits in a queue. |
| Have a pong wait for every watch that is starting | A client that keeps retrying one lost object would stall all its other watches. Only a resumed watch has an old answer for a pong to vouch for. |

## What stayed

The first plan deleted the driver's pulse with the guard thread. But a proof of rows does not show that the watches' thread has heard of a deploy, and the manual promises a stall once a node has been stuck for 2 s.
So the pulse stays as two numbers that can only shorten a proof. It has no thread, and wakes nobody.

## Costs

These are reasoned too. A ping takes one look at each watch of its socket, about as much as the report that each already makes every 3 s. A user has 100 watches at most, and a socket yields after 1,024 looks.
A polled watch passes its new proof to its feed after each poll. A stalled watcher looks about once a second. The watches' thread wakes twice a second when idle.
A crowd's watcher may get one update ahead of its beat for each ping. No frame or wire message changed.
