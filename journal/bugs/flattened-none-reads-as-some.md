# A flattened `None` was read as `Some`

**Partly open.** Found by reasoning, by the model that fixed [flattened options](flattened-option-loses-data.md).

**How it showed.** A `#[serde(flatten)] Option` of a struct with only optional members was stored as `None`, and read as `Some` of an empty struct.

**Cause.** serde reads it as `None` only if the struct fails, and this one cannot.

**Fix.** `#[data]` gives the member a reader that notes whether the struct was given any member. If not, and the value that it made would have been written with one, the option is `None`. That also mends rows which are already stored.

**A wrong guess.** The check of a write was to count the `None`s, as it does `Some(None)`. But serde's flattening swallows the option before any serializer sees it.

**What stays.** If every member is skipped when empty, `None` and `Some` of the empty struct are the same bytes, so one of them must be misread.
To fail the turn would stop every app that has such a type, at its upgrade, though each has always read `Some` there. A generic type, one with no `#[data]`, and a struct that itself flattens another also keep serde's reading.

**Cost.** An argument with none of the members is now `None` too. Reading an absent struct writes it once.

**Tests.** `flattened_options` in the SDK, where a `known_bug_` test shows what stays.
