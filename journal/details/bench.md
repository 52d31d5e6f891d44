# Bench, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## Workloads

| Workload | Load |
|---|---|
| `on-sale` | A flash sale of tickets, smooth or rough |
| `register` | 100,000 registers by a Zipf law, with 25% puts of 100 bytes |
| `hot-object` | 100,000 joins a second of one queue, beside 1,000 registers in its site |
| `stadium` | A rush on one queue, whose site is lost midway |
| `chaos` | The on-sale under kills, pauses, partitions, emptied and rolled-back disks, and moves |
| `site-loss` | The on-sale while a site with 35,000 more objects, and one more machine, are destroyed or frozen |
| `limp` | The on-sale while a busy site keeps pausing, restarting or losing its links |
| `aimed` | The on-sale with slow links aimed at one object's neighbours, and at another's client |
| `surge` | The on-sale, overloaded for the middle third. With `--plain-clients`, clients never hold back. Throughput counts every answer, however late |
| `crowd` | Holds and joins at `--surge-rate` for the middle third, never held back, while buyers who hold seats check out. With `--card` they pay at the nodes' payment server |
| `demand`, `drift` | Registers whose users move about the world |
| `large-object` | One object of up to 1 GiB, moved back and forth under load |
| `far-reads` | One register, read from snapshots far away |
| `watchers` | 50,000 watchers of one seat map |
| `mass-lapse`, `mass-delete`, `key-expiry` | A million holds that expire together, a log of 10 million entries that is deleted, or two minutes' keys that expire, each beside other objects |
| `idle` | None: it measures what a node costs at rest |

The users of a lost site fail over to other sites. Their requests stay in the figures, judged by the site that they came from.

In `chaos`, users give up after 10 s, so requests may go unanswered. That does not fail the run, but a cluster that is not healthy 60 s after the faults does.

Workloads that kill nodes need `--dir`. They stop any node that they restarted, so restart `roost dev` afterwards.
`chaos --outside` and `site-loss --outside SITE` touch no process, and record while something else causes the faults.

### In TypeScript

With `--typescript`, the load goes to the classes of the TypeScript on-sale, and the report's `language` says so. It works with `on-sale`, `chaos`, `site-loss`, `limp`, `aimed`, `surge` and `hot-object`.

It deploys that app first, which needs the right to deploy but no Node.js, and leaves it there. It replaces no app: your own copy of the on-sale takes the load as it is, and any other app stops the run.

## The stadium

```sh
SITES=30 scripts/bench stadium --buyers 5000 --seconds 20 --protocol websocket
(cd clients/typescript && npm run stadium -- ../../target/release/roost --buyers 500 --sites 30)
```

Each buyer has its own client, and all arrive within a second: half in the stadium's metro, and the others on up to four more continents. Each then does this:

1. Join the queue, with a fresh key. Watch the hall's counts from now on.
2. Watch the place in line until it is admitted. Everybody is admitted over seven tenths of the run.
3. Watch the chart, and hold a seat that it shows as free. If that is taken, choose again.
4. Buy the seat after 200 ms, and leave.

Midway, the site that owns the queue is destroyed. A buyer takes one to three or more open files, which `--buyers-per-client` lets several share.
The TypeScript program runs all its buyers on one thread, so its times include their waits for it.

## How the figures are defined

- **Time** runs from a request's scheduled send to its final answer, retries included. Arrivals are Poisson and do not
  wait for answers. A request with no answer counts as infinite, which JSON shows as `null`.
- A request is **unsent** if the generator gave it up, with 50,000 in flight on its thread. It is infinitely late too, but is counted apart from the **unanswered**. **Shed** is the sum of both.
- The **path** of a request is the round trip from its site to the owner's, plus that from the owner's to its
  second-nearest site.
- A request is **near** if some site could have owned the object with a path of at most 7 ms, both for this request and for more than half of the
  object's writes and owner reads over its last 10 s of activity. Where the cluster put the object plays no part, and neither do
  slow links. A first write to a minted id is judged by its own site; the first request to a plain id, and those sent
  before its answer, are set apart.
- A near request that takes 10 ms or gets no answer is a **miss**. Its **floor** is the least network time that the slow links
  leave it, with the best owner for that request alone, one relay on any hop, and copies in three sites. It is given for
  a commit in three hops and in four, and is zero for a read. A miss is **avoidable** if its floor is at most 8.5 ms.
- Each miss gets a **cause**, such as a move or a slow link. Causes come from what the clients saw, so they are likely and not proven. The report also names the eight owners' sites with the most misses of writes.
- The **best path** is the least that the slow links leave, detours allowed, to the site that did own the object. For a
  request that met a move, it runs through both owners. **Beyond path** is the time less that.
- **Costs** come from every node's `/metrics`, replicas included. Packets and fsyncs are all of them, those for reads and
  heartbeats too, divided by the acknowledged writes. The kernel's own threads are charged to no process, so each
  generator counts those of its machine, and the load for each core is given with and without them. The JSON also has every counter that rose.
- The generator has **kept up** if it sent 99% of requests within 1 ms of their time. The report says when it has not.

## The check

Every request is recorded under `$TMPDIR`, in about 40 bytes. After the load, every written object is read at its owner, and the history checker replays each one's history.
That needs about 500 bytes of memory for each request to the busiest objects. `--history FILE` keeps the record as lines of JSON.

## Comparing builds

On a machine with 32 cores, this gives each of five nodes five cores and the generator seven. Each rate, in requests/s for a site,
gets a fresh cluster and one line. Run it in turn for each build, always with the newest generator.

```sh
ROOST=other/roost GENERATOR=target/release/roost TOPOLOGY=topologies/one-metro.json \
    CORES_PER_NODE=5 RATES=8333,25000,50000 scripts/bench on-sale --objects 100000 --seconds 10
```

The line has the p50 and p99 of near writes, near owner reads and snapshot reads, the requests/s for each server core, and the packets and syncs for each write.
`NAME 150/60%` means that threads of that name keep 1.5 cores of the average node busy, and the busiest of them runs 60% of the time.

Give the generator a core for each 40,000 requests/s, and one more, or it falls behind. It sends by ticks of 0.1 ms, and that wait is in every latency.

Real buyers have a connection each, which costs both ends more. `--browsers 3000` gives each node that many, each with an open file in the generator.
Only a production cluster has TLS and reads tokens. `SECURE=1` starts one, which emulates no distance, so give it `one-room.json` and `--slow-links 0`.

## In the simulator

The same traffic, slow links, checks and figures run on the simulator, where no machine
adds noise and 240 sites need one core. It also counts packets by kind.

```sh
cargo run --profile sim -p roost-bench --example simulated_sale -- --topology topologies/rough-240.json --rough
```

With `--cpu` a node's work takes the time that it took real processes, so its thread can be full. `--cpu 0.5` is a machine twice as fast,
and `scripts/fit-cpu-costs` measures yours. `--network-cap` limits each node's packets a second.

## Several generators

One process leads and the others follow, each given the same workload and options. A follower sends the requests of its
`--sites`, and the leader those of all other sites. The traffic is the same however it is split.

```sh
roost bench on-sale --url URL --rate 120000 --lead 0.0.0.0:7900 --followers 2
roost bench on-sale --url URL --rate 120000 --follow leader:7900 --sites lon1,lon2,lon3
roost bench on-sale --url URL --rate 120000 --follow leader:7900 --sites tyo1,tyo2,tyo3
```

`--by-lane` sends each request to the node of its site that handles its object, as a tenant's server can; by default a
request enters at any node, as a browser's does. `--start-at` fixes when measuring begins, for faults from outside.

Followers set their clocks by the leader's, and send it their records at the end. The leader checks and reports for all,
allowing for the clock error that it measured. The link between generators has no authentication, so keep it on a
private network.
