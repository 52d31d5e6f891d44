# Name lookups

`getaddrinfo` blocks, cannot be cancelled, and takes 5 s for each name server that is down. That let [one silent name](bugs/one-silent-name-stops-cluster.md)
or [one dead name server](bugs/first-name-server-down.md) stop a cluster. Only the last option below was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| More blocking threads | One urgent peer asks for 4 lookups a second, of 10 to 30 s each: 40 to 120 threads for each silent name. Late answers are still lost |
| Longer timeouts | The 3 s also finds a dead peer or payment server, and every attempt would pay the 5 s |
| An async resolver, such as hickory | It can be cancelled, but bypasses `nsswitch.conf`, so names that work today might not |
| Look up once, at start | A replaced machine would be found only after a restart |
| Use the kept answer at once, and refresh behind it | The first attempt after each change of address would go to the old one, even with healthy DNS |
| **One shared lookup for each name, and its last answer after 200 ms** | Healthy DNS behaves as before. Threads are bounded by names |

Peers' answers are kept for good, since mutual TLS refuses whoever else has the address. A gateway or a payment server may speak plain HTTP, so theirs are kept
for a minute. The standard library does not tell "no such name" from "no answer", so both fall back to the kept answer.

**Costs.** None was measured.

- Each lookup starts a thread. IP addresses start none.
- A server whose name was withdrawn is still reached for up to a minute. While lookups take over 200 ms, so is the old address of one that has moved, until the new answer comes.
- Under slow DNS the first payment after an idle minute still loses an attempt or two. With no DNS at all, payments stop after a minute.
- A command waits up to 12 s longer for a node whose name is silent, once for each name.

**Left as it was.** The TypeScript client looks names up through its platform. A tenant's own effects use Tokio's 16 threads unless they bring a resolver.
