# Rates, errors and times for each method

**This is not in the product.** It was a feature, and 0.6.0 has only fixes. Its code is in commit 6d3284c9.

**Problem.** A gateway had one histogram for all its writes. A model who ran a sale as a new user could not tell which method was slow or failing.

| Option | Against it |
|---|---|
| Count each turn at its owner | A hot object's thread is the scarcest there is. A turn also knows nothing of the caller's wait, and a copy may answer a read with none |
| The library's `Family` | A shared lock, and shared counts, for each call |
| A number in each method's description | Finding the description costs more than a hash, and effects and routes have none |
| **Count calls at the gateway, in a table of names that only grows** | A name keeps its place until a restart, even if its app has gone |

Timers, messages, callbacks, effects and routes have no gateway's time, so their handlers are timed. Each thread has counts of its own, and adds with a plain load and store.

A call with a key may name any method, since an earlier build may have answered it. So a name gets a series only once the app is found to declare it. There is no label for the tenant, since `/metrics` needs no token.
Calls that the door refuses are not counted by method: that would add work just when a node has too much.

## Cost

The table replaces two things: the histograms by kind, which are now its sums, and the copy of its name that each call kept for the log.

Instructions for each request, by callgrind, from release builds with 64 codegen units, one run each. One client sent 2,000 requests over HTTP/1.1, one at a time, and 1,000 for the owner's row.
"After" also has the checks for [spans](spans.md), with no collector.

| | Before | After |
|---|---|---|
| A write at its gateway, from its head to its response | 17,503 | 17,595 |
| A snapshot read, likewise | 13,274 | 13,343 |
| Of those, naming the call for the log | 367 | 42, and 297 to find its series |
| The owner's `run_handler`, without its callees | 193 | 213 |
| The owner's `apply` | 168 | 167 |

The gateway's figures include 17 that are one thread's first table, spread over the run. Two locked adds have become plain ones, which a count does not show. Of the 297, `ObjectKey::class` takes 240, as it did before.
The driver's code is unchanged. Whole threads differ by up to 5% between runs, with their batches, so they cannot show any of this.

## What a real Prometheus found

The first run of the dashboard's test got no quantile at all. Since 0.4.0 at least, each histogram had ended with `le="1.7976931348623157e308"`, where Prometheus needs `+Inf`. The alerts use only single buckets, so nothing had noticed.

I had also written an escape for labels, trusting a comment which said that the library has none. It has, and a test now says so.

The dashboard has not been opened in Grafana. Its queries, variables and legends are tested, and its layout is not.
