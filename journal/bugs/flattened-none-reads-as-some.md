# A flattened `None` was read as `Some`

**Closed** by [refusing such builds](../reads-that-could-be-written-back.md#flattened-options). What follows is how it stood in 0.4.0. Found by reasoning, by the model that fixed [flattened options](flattened-option-loses-data.md).

**How it showed.** A `#[serde(flatten)] Option` of a struct with only optional members was stored as `None`, and read as `Some` of an empty struct.

**Cause.** serde reads it as `None` only if the struct fails, and this one cannot.

**A fix that failed, and is undone.** `#[data]` gave the member a reader that made it `None` if the struct was given no member, and would have been written with one.
A model tester stored a `Some` whose only member was skipped, and then added an optional member, which the manual allows. The stored row and a timer then read as `None`.
The reader can ask only the running build, and the bytes do not say which build wrote them.

**A wrong guess.** The check of a write was to count the `None`s, as it does `Some(None)`. But serde's flattening swallows the option before any serializer sees it.

**Why it stays.** `None` and some build's `Some` can be the same bytes, so one of them must be misread. Apps have always read `Some` there, and to fail the turn would stop them at their upgrade.

**What is refused.** `#[data]` marks such a type, and a build in which a stored field gains one is refused, as [a hazard](value-rounds-stored-json.md). A field that has had one may keep it, or gain another.
A cluster's first build is not refused, since it may be there to take the app's own export. Nor are arguments, or types that derive their schema without `#[data]`.

**Cost.** A program that adds such a member must flatten the struct itself. serde reads it as under 0.3.0, so no turn pays.

**Tests.** `flattened_options` in the SDK, with `known_bug_a_flattened_none_is_read_as_none`.
