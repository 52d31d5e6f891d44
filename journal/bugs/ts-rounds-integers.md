# The TypeScript client rounded large integers

Covers `clients/K16-ts-rounds-integers` (K16). It was known from reading, and the model tester of the clients showed it on real processes.

**How it showed.** 9007199254740993 was read as ...992. Reading a value and writing it back with another member changed stored the wrong number for good.

**Cause.** `JSON.parse`, over HTTP and on both sockets.

**Fix.** An integer beyond ±(2⁵³ − 1) is a `bigint` both ways (`json.ts`). Text with no run of 16 digits goes straight to `JSON.parse`. Otherwise such
integers are swapped for marked strings first, since Node 20 gives a reviver no source text.

Writing had the mistake too: `JSON.stringify(2 ** 60)` gives digits that are another integer, which would also have come back as a `bigint`. Such a
`number` is now written with an exponent. It comes back as itself, and an integer parameter refuses it.

| Also considered | Why not |
|---|---|
| Throw at a large integer | One such entry would make a whole page of a log unreadable |
| Generate `number \| bigint` for 64-bit results | Ordinary counts and positions are such results, so most programs would stop compiling. Results stay typed `number`, and arguments take both |
| Match whole strings with one regular expression | Its backtracking grows with the escapes in a string of megabytes |

[Long decimals](clients-round-long-decimals.md) were fixed later.

**Test.** Three tests of large numbers in `inputs.test.ts`, which failed before.

**Cost.** One more scan of each answer, not measured. A program that mixes such an integer with a `number`, or gives it to `JSON.stringify`, now gets a `TypeError`.
