# After a restore, the TypeScript on-sale kept a charge and sold the seat again

Found by a model that read the app, and shown on real processes by a model tester.

**How it showed.** Ann bought a seat after the last export. The restored shop opened only with `--accept-repeats`. Her order, sent again, ended as `not_held`, her 4,500 cents stayed at the bank, and Bob paid for the same seat.

**Cause.** The app had no `afterRestore`, and its bank had no way to list charges.

**Options.**

- Refund whenever an order ends as `not_held`. That misses each buyer who never comes back.
- Refund only the charges that have no order. That misses an order that is in the file as `reserving`, was charged by the old cluster, and finds its hold lapsed in the new one.
- List every charge, as Larkspur does. It asks its halls, which outlive orders. Here the orders are asked, so each old order that a server had deleted would be refunded.

**Fix.** `src/audit.ts` lists what the bank has charged or refunded for this tenant from an hour before `since` on, which allows for the bank's clock. Each order answers for its own charge, and pays it back unless it is sold or under way. The passes end with one that finds no order under way and begins a minute after the first, for charges that were on their way.
A lost order is stored as `refunded`, so a page that sends it again tells the truth. A bank that does not list, or a sold order that was refunded, keeps the shop shut.

**Cost.** `roost resume` takes a minute. The bank must list, and charges name their tenant. An order must be kept for an hour after its charge. A charge that takes over a minute to reach the bank is missed.

**Tests.** `apps/on-sale/test/restore.test.ts`, and `an audit pays back this shop's charges that have no order, and no other shop's`, on real nodes. Without the fix there is no audit for them to call.
