# A build with `Value` in place of `Json` rounded stored numbers

Seen once by a model tester of apps, among [pairs of types](narrower-type-admitted.md).

**How it showed.** The build was admitted, and a rewrite rounded a row's long numbers.

**Cause.** The two types have one schema.

**Fix.** `Json` marks its detailed schema. A build's restrictions say, for each place that takes any JSON, whether it has or avoids that *hazard*. A build or an import that would bring it to a place that avoided it is refused, until `roost retire` names the place.

**Options that lost,** by reasoning.

- To treat `Json` as a narrower type. A higher schema would then admit the change, though a migration need not touch every row, and the safe change from `Value` to `Json` would need one.
- A new fact. That would change the digest by which 0.3.0 knows the same build.

**Cost.** After a change from `Value` to `Json`, a rollback needs `roost retire` too. Like all restrictions, it begins at `finish-upgrade`. No turn pays.

**Tests.** The last two in `narrower_types.rs` in the SDK.

**Waiting work was still rounded,** as a model's later reading found: restrictions are of rows alone. To record them for arguments would make an unchanged program a new build at its upgrade.
So work whose type has a `Value` is now compared digit by digit with what that type writes back, and is kept if a long number would change. The test is the last in `misread_work.rs`.
