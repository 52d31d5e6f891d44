# Once-only writes and ordered snapshots in bounded memory

Keys and versions were decided by reasoning, with no trial of the alternatives.

## Keys

A fresh idempotency key for each write leaves one record for each write in the object for 15 minutes: 90 million records
in a queue that takes 100,000 joins a second. One key for each client, with a rising sequence number, leaves one record,
but allows only one write in flight.

So the client lends keys: a write borrows one that no other write of this client *to the same object* is using. Lending
by object matters. With one pool for the whole client, a cart written ten times by a busy server would hold up to ten
records. Now it holds one, unless two writes to it overlap.

## Versions

A session must send the highest version that it has seen of an object. A map of all of them grows without limit, and an
LRU cache breaks the promise silently when it evicts.

The way out is the other half of the promise: a snapshot is at most 2 s stale. A version that was seen longer ago than
that is in every snapshot, and may be forgotten. The client keeps two generations of 3 s. If a generation overflows, it
does not guess: snapshot reads of objects that it lacks go to the owner.

## A frozen site

The first client waited 6 s for a gateway, since a live one always answers within 5, and then tried the next. That was
fine for a killed node, whose sockets close at once. In a run on 240 machines a site of four nodes and one neighbour was
frozen instead, and its users got no answer at all: five gateways at 6 s each is the whole 30 s of patience. One machine
with one node for each site had hidden it.

Now silence is judged for the gateway, not for the call. One that has answered nothing for half a second is probed; if it
is slow to answer, so are the next fifteen, all at once. The silent ones are shunned only if some other answered, so a
client that is itself starved or cut off does not abandon calls for nothing.

## A frozen site, sooner

Those waits were fixed: 0.5 s, 0.25 s and a probe's 1 s. So a frozen site's users lost 1.75 s, and they are a fifth of the
writers of its neighbours' objects. For a p99 of 10 ms in that second the client has under 50 ms, which no constant can give
to a near client without harming a distant one.

| Option | Verdict |
|---|---|
| A second copy of each slow call | Not tried. A far object or a failover makes calls slow at a healthy gateway, and copies grow with overload |
| A multiple of the round trip | Not tried. An overloaded gateway has the same round trip as before |
| A multiple of the longest recent silence; leave only once another gateway has answered; return at the first answer | Kept |

All figures are from one machine and ten sites, at 20,000 requests/s unless noted.

| | Before | After |
|---|---|---|
| `site-freeze`: the neighbours' near writes, p99 of the worst second, ms | 1,745, 1,737, 1,753 | 7.9, 7.4, 7.8 |
| `site-freeze-sweep`: the same with two nodes a site, all orphans in 1 s | 1,737 (one run) | 10.8, 12.9, 12.2, and 15 to 42 in three earlier runs |
| Four nodes a site, by lane | 1,933 (one run) | 295, 241, 141 |
| Each node in turn stopped for 40 ms: near write p99, ms | 16.8, 16.6, 17.8 | 7.8, 11.8, 12.3, with 0.4% of calls sent twice |
| No fault: near write p99, ms | 6.1, 6.1, 6.0, 6.6, 6.0 | 5.9, 6.5, 6.4, 6.5, 6.4, with 15 probes and no move in 160,000 calls |
| No fault: requests/s for each core | 5,590 to 6,040 | 5,620 to 5,970 |
| 110,000 requests/s on two cores, with retries: answers a second, on two seeds | 56,800, 46,900 | 56,500, 54,800 |
| TypeScript, 50 calls/s, two gateways frozen: the longest call | 12.1 s | 0.08 s |

Three earlier pairs of that overload, each run on its own seed, looked worse: 62,700 to 70,400 before and 56,800 to 62,000
after. But calls moved in only one of them, 747 of 770,000, and the gap went when the seeds were the same.

By lane, all of a lost site's calls went to the first node of the next, which used 3.9 to 5.0 s of CPU in a 10 s run. Now they
keep their lanes, and the busiest node uses 2.9 to 3.5 s. What is left with several nodes a site is
[in the nodes](separate-machines.md#the-frozen-site-traced).

## Arguments in a URL

The Rust client sent a read's arguments as `name=value`, which the node reads by the method's types. Not knowing those, the client
could not say null, or tell `"123"` from `123`. `POST` would be exact, but would let `read` call a method that writes, with
retries and no key. So a read sends all its arguments as one piece of JSON in the query, or as the body of a `QUERY` if they are long.

## The key exchange

We took it that the Rust client paid for P-384 and the nodes did not, since they listed X25519 first. Both did. A rustls 0.23.49
server picks P-384 whenever both ends have it, so the nodes' order had only added a round trip to each link's handshake.

| A handshake in memory, three runs of 300 | Agreed | Server | Client |
|---|---|---|---|
| The library's order | P-384 | 0.81 ms | 1.53 ms |
| X25519 first | P-384, after a second hello | 0.80 ms | 1.52 ms |
| No P-384 | X25519 | 0.34 ms | 1.04 ms |

The price is that a peer with nothing but P-384 cannot connect, and that the exchange is of 128-bit strength, like the nodes' keys.

## What a close reading found

The simulator and the audit each have a client of their own, so nothing random had run these two. Reading them found:

- **Writes that could run twice.** Both clients would retry after a key's 15 minutes, as when a laptop wakes. Rust repeated a raw `PUT` or
  `DELETE` with no key, which we had documented and not fixed. TypeScript's `read` of a method that writes ran it on each retry; it now
  goes by `GET`, which the node refuses for such a method.
- **Watches that hung.** Three unread ones could fill an HTTP/2 connection's window and block every call. One on a frozen gateway stayed
  for 15 s, or for ever on HTTP/1.1. They now follow the calls after 250 ms more of silence. They wait because calls come back to a gateway
  that only stalled, and watches do not.

A Rust watch is still quiet on a gateway that answers but is cut off from its cluster. TypeScript's heartbeat is a real read and notices.
