# A watch is current, or its user is told that it is not

**Problem.** Both clients hid stalls and reconnections. A page that was cut off showed old seat counts just as it shows a quiet hall.

| Option | Against it |
|---|---|
| Yield a marker among the answers, or throw | Every existing loop would misread it or end, and a busy loop would hear late |
| A flag on each answer | A stall has no answer to carry it, and nor has its end if nothing changed |
| A status beside the answers | Built: `onStatus` in TypeScript, and `Watch::status` in Rust |

**The end of a stall** needs evidence. TypeScript has the read that begins each connection. Rust no longer sends `Last-Event-ID`, so each connection begins with an event.

**A silent path** took 6 to 20 s to notice. Now a ping goes every 3 s, and one that takes 2 s stalls the watches. It is sent even while updates flow, since it also
shows that they are backed up. The TypeScript client used to probe with a real read, which fetched a whole result each time. It now sends a `ping` frame.
A node of d031bd6 answers that with a 400, which serves as well but shows in its metrics. The Rust client sends one `HEAD /healthz` for all its watches at a gateway.

Where no WebSocket can open, a TypeScript watch lives on its reads. Calling each failed socket a stall would make a page flicker, so a read vouches for 3 s.

**Measured** once, against nodes of d031bd6 with one gateway, in Chromium, Node and all four protocols of the Rust client. They agreed within 0.1 s.

| After | The status changed in |
|---|---|
| The gateway was cut off from its cluster | 5.1 s, which is the node's own delay |
| The cut healed, with no change to the object | 0.3 s |
| The gateway froze | 4.2 s, of 2 to 5 by design |
| It thawed | 0.1 s |

**Since replaced in part** by [heartbeats](watch-heartbeats.md). The Rust ping shared a connection only with HTTP/2 watches, so another that died alone was noticed after 10 to 20 s.
A model tester then found where the status was wrong: on [a slow link](bugs/slow-link-watch-says-current.md), [behind nginx](bugs/rust-watch-current-behind-nginx.md)
and [in Chromium with no sockets](bugs/chromium-watch-without-sockets.md).

**Cost.** A ping every 3 s for each socket, or for each gateway in Rust. One repeated answer at each reconnection in Rust. Their load was not measured.

**Tests.** `tests/client/watch_status.rs`, the tests of statuses in `watch-truth.test.ts`, and `a_ping_frame_is_answered_with_its_id_and_no_error`.
