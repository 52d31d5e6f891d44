# Both clients rounded long decimals

Known from reading, as a gap in [the fix for large integers](ts-rounds-integers.md).

**How it showed.** 0.1234567890123456789012 was read as 0.12345678901234568, so a program that wrote the value back stored another number. Rust's `Value`
also rounded integers of over 64 bits.

**Cause.** `JSON.parse` and `Value` have only doubles for them.

**Fix.** A number counts as changed if its double would be written as another number. TypeScript reads it as a `LongDecimal`, which is sent back as it came.
That is a `Number`, so arithmetic goes on working. Rust refuses it to any type that takes all JSON, and names `Box<RawValue>` in the error.

| Also considered | Why not |
|---|---|
| Throw in TypeScript | It has no raw type to turn to, so one entry would make a page of a log unreadable |
| serde_json's `arbitrary_precision` | Features are shared, so it would change how the user's whole program reads numbers, and nodes too |
| Refuse the whole reply in Rust | `u128`, `RawValue` and a plain `f64` would be refused with it |
| Read again with such numbers made too large | The first error hides the rest, so a `u128` would let a later `Value` through |

**Cost.** Rust searches a reply once more if a `Value` in it has a double. TypeScript's slower path is taken by more answers. Neither was measured.
A Rust program that read such a number as a `Value` now gets `BadReply`, and in TypeScript its `typeof` is `object`. That includes doubles which another
program wrote with 17 digits, such as 0.10000000000000001.

**Tests.** `a_value_refuses_a_number_that_it_would_round`, and "every digit of a long decimal is read, and written back".
