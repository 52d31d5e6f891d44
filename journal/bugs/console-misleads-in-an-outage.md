# The console misled in an outage

Found by a model tester in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| With one node cut off, "Show data" said that a healthy owner did not answer | It always asked the first node | It asks up to twelve, and takes the first answer |
| With three nodes dead, nothing said that shards had stopped | It read only each node's own health | While any node is unwell, it counts the shards that no member says can commit |
| A misspelt class "has no data" | Nothing checked the class | It asks whether the tenant has it |
| Two long ids looked alike | Cells were cut short | They wrap |

**Cost.** During trouble, an open console fetches each node's report every three seconds. A shard with no live member is not counted.

**Tests.** `console.test.ts`. `secure.test.ts` now signs in to the console with a real admin token.
