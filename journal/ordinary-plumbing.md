# Running behind ordinary plumbing

A model that played an operator put release 0.2.0 behind nginx, on a Kubernetes-like volume and across a partition. Nothing was lost, but each of these stopped or misled.

## A proxy that speaks only HTTP/1.1

The client spoke HTTP/2 unasked, and got "frame with invalid size".

| Option | Verdict |
|---|---|
| Send the call by HTTP/2, and again by HTTP/1.1 if the connection breaks | No. A broken connection says nothing of whether the call was applied, and some calls must not be repeated. |
| Start with HTTP/1.1, and upgrade | No. `Upgrade: h2c` is deprecated, and nodes do not speak it. |
| **Settle it before any call:** by ALPN, or else by one ping | Chosen. It costs a round trip for each new connection without TLS, and nothing with it. |

A server may hang up on the preface without a word, but so does a node that is full, and HTTP/1.1 would then send it a connection for each call. So silence counts only from a gateway that has never spoken HTTP/2, and the choice is forgotten after a minute.

## Keys that a group can read

`fsGroup` adds the group's bits at each mount, so `chmod 600` does not last. Having the node take the bits off again was rejected: a key for HTTPS is often shared with other services, and a mounted secret is read-only. A node now accepts a group that its process is in. The operator's keys, which can sign for anyone, still accept none.

## An effect that blocks, and then fails

While one run blocks, the node drops the next. The core then ignored the first run's error, since a later run had begun, so an effect with one attempt ran four times. Now the run that is under way takes the ticket of the one that is dropped. To the core that is the same as if the later run had been made and had failed.

## A partition that looks healthy

Shards stay within a metro, so all are whole when metros are cut apart. The links' own health was no help: an idle link is not probed, and a test bed's partition lets TCP connect. So status has one node of each region inspect an id that is registered in each other region. That needs no new message between nodes, and tests just what a client would meet, detours included. It costs the square of the number of regions, and not of sites.
