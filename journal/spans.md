# Spans, with no new format

**This is not in the product.** It was a feature, and 0.6.0 has only fixes. Its code is in commit 6d3284c9.

**Problem.** A [trace id](trace-ids.md) reached the logs only of what was slow or failed. A model who bought a seat as a new user found nothing of it, and the payment server got no `traceparent`.

## Who is a span's parent?

A message may run on another node an hour later. All that it has of its cause is its lineage's name, which is a hash, and up to 64 bytes of the client's text.

| Option | Against it |
|---|---|
| Every span is a child of the request | A list, and no tree. Nothing shows which turn started what |
| A span's id is its lineage's name | A child cannot find its parent's name from its own. Each retry would also have the same id |
| The handler's thread draws an id, and returns it with the changes | Every turn's result grows |
| A new field in tasks, mail and effects | A new wire and disk format |
| **Each turn rewrites the parent within the text** | A recorded request's lines in the log no longer have the caller's exact header |

A turn's id is a hash of its parent's, its time and its lineage. So the handler's thread, which records the span, and the owner, which stores the children, agree with no word between them. A turn that runs twice in one millisecond has one id twice.

The gateway's choice must travel too. The sampled flag cannot carry it: a header that Roost does not record must reach the next service as it came. So a recorded id ends in `+` and the number of turns left, which no valid header does. A gateway strips that from whatever a client sends.

The commit's span is made by the gateway from the times that each reply already has. Recording it where it happens would have put work on the driver, and a trace in every held reply. The price is an estimated start, and no such span for a message or a timer.

## Bounds

| What a caller could do | What stops it |
|---|---|
| Set the flag on every request | 100 traces a second for each gateway, refused by a read of one word. The node's own sample has another hundred. Callers can crowd out each other's |
| Start a timer that sets itself for ever | 64 turns in a chain |
| Start a wide fan of messages | A queue of 4,096 spans, and 1,024 sent in 200 ms. Each such turn still builds its span |

OTLP says that a client should retry after 429 and some 5xx. Roost drops the batch, counts it and pauses for a second, since a retry would only fill the queue with older spans.

## The library

`opentelemetry-proto` gives the types, with `prost` and no gRPC. The request goes through the client of `fetch`. The SDK's tracer would have needed a way round its own ids and clocks, and a second HTTP client.

## Cost

Counted as in [the entry on methods](method-metrics.md#cost), which has the owner's share. Instructions for a request at its gateway:

| | A write | A snapshot read |
|---|---|---|
| Before both changes | 17,503 | 13,274 |
| No collector | 17,595 | 13,343 |
| A collector, and the request is not chosen | 17,592 | 13,367 |
| Every write is recorded, with two spans | 33,497 | |

A request that is not chosen has no trace id, so the wire and the log have what they had. By default one in 1,000 is chosen, which adds 16 instructions to the mean write. A recorded one carries 58 bytes of id.

## Tried by hand

Arize Phoenix was the collector, since the only Jaeger at hand was older than its support for OTLP. It showed a TypeScript purchase as the manual's tree of nine spans, and the mock bank got the id of the `fetch` span.

With two of five nodes on 0.4.0, and the collector named in the others' `node.toml`, a Larkspur checkout had 14 spans. With its hall on an old node, that node's turns were missing, and what they started hung from the last turn that was recorded.
