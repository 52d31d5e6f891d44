# A client's first write uploads its body twice

Covers `first-upload-sent-twice`, found by the model tester of the edge's fixes.

**How it showed.** A new client wrote 1 MB at 55 kB/s, which takes 18 s of the default 30. TypeScript and all three Rust protocols failed with the outcome
`unknown`. After one read, all succeeded in 18.7 s. d031bd6 fails too, because its attempts last 6 s.

**Cause.** Since fda162a a client asked for the time by sending the whole write with a stamp of 0, and the node reads the body before it refuses.

**Fix.** Before a write of over 16 KiB, a client with no time sends `GET /v1/time` with a stamp of 0. It is refused just as the write would be, so the same code
takes the time from the body and tries again. After any final answer, such as the 404 of d031bd6, the write goes as before.

**Considered, and dropped.** Sending the write with no body first: d031bd6 ignores stamps, and would run it with no arguments. Refusing before the body is read:
`fetch` sends it all the same. Asking before every first write: a small one costs no more than the question, and d031bd6 would run it at once.

**Cost.** Each large write to a node of d031bd6 takes one more round trip. A node that has yet to find the time cannot tell it, so through it the body still goes twice.

**Tests.** `a_large_first_write_is_sent_once_whether_or_not_its_node_tells_the_time`, and its twin in `stamps.test.ts`.
