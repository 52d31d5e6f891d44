# A record's key was read as another key

Found by a model tester, whose part was TypeScript apps.

**How it showed.** A record had `José` and `JosÃ©`, which is the same bytes read as Latin-1. José's balance went to the other name, and the next write stored that.

**Cause.** The host passed UTF-8 to `JS_NewAtomLen`. That function first compares the raw bytes with the names that the engine knows, which it keeps as Latin-1. A comment in a public copy of QuickJS's source admits the bug.

**Fix.** A name that is not ASCII is first made a string, and then an atom. All names pass through `Js::atom`, so that covers records, `t.json()` and declared members, in deployed apps too. A failure to make an atom is now an error as well.

**Cost.** Two more calls into the engine for each such name.

**Tests.** "a name is not taken for its misencoded form", and the generated names of `round-trip.test.ts`.
