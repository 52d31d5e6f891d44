# A flattened option, or a new default in an untagged enum, lost stored members

Found by a model tester of apps, in two runs of two on real processes for each of three ways.

**How it showed.**

- A `#[serde(flatten)] Option` of a struct with integer keys was stored with a 200, and read as `None`.
- A deploy added a required member to such a struct. Stored addresses read as `None`, and a rewrite erased them.
- A deploy gave a default to a member of an untagged enum's first variant. A voucher then read as an empty card.

**Cause.** In both places serde hides an error. The check of a write compared values only under an untagged enum. A schema shows a flattened option just as it does members with `default` and `skip_serializing_if`.

**Fix.** `shape/ignored.rs` asks the type itself. It reads the value and writes it again. If a member that the type has is then gone, it spoils that member and reads once more. If nothing changes, the type ignores it. A write is then refused. A row or work from another build waits.

**Options that lost,** by reasoning.

- To refuse the deploy. Flattened options would need new facts, which 0.3.0 cannot parse, and which its records lack. The record is a union, so a rule on defaults would refuse every later build of an app that had once added one. Neither would cover a higher schema, an import, or rows that are already there.
- To count every member that is not written again. That stops aliases, conversions and a new `skip_serializing_if`.

**Cost.** One more parse and write of the value, which was not timed. A write pays it if the type may leave a member out or has integer keys. A read pays it if the type has an untagged enum, or an optional member that shows neither an `Option` nor a default. Rows that already misread now get 503.

**A bound that lost data.** Each proof reads the whole row, so after eight different values of one member had proved to be read, the rest were trusted. A ninth that was ignored was then dropped.
Simply to hold up rows past that bound would stop any list of nine items with an alias. So later values are proved in an excerpt, in which each list and map on the way holds only that item. A member whose own name is written in place of its alias needs no proof.
Those proofs may cover 16 MiB for one value, and then the row waits. That takes, say, 800 skipped values beside 20 kB of other members. Each costs two parses of its excerpt, which was not timed.

A [flattened `None`](flattened-none-reads-as-some.md) and [a catch-all variant](default-swallows-catch-all.md) have their own entries.

**Tests.** `ignored_members` in the SDK. Five failed without the fix, and the sixth is a control. The last two are for the bound.
