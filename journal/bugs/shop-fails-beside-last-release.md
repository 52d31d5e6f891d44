# The shop's new method broke its page and `roost status` beside 0.3.0

Found on real processes by two model testers of the fixes, those of the shop and of deploys. It came with [the hall's `view`](shop-believes-the-browser.md), and no release has it.

- **How it showed.** While a node of 0.3.0 owned the hall, the page stayed at "Taking payment" after the sale. `roost status` was unhealthy all through a rolling upgrade, and for good after going back.
- **Cause.** The old owner answered `view` with 503 `old_build`, which the page retried for ever. And a cluster records the methods of its newest build, so every old node lacked one.
- **Fix.** `/shop/terms` says `has_view` only after `finish-upgrade`. Until then the page watches the chart, and asks for each seat that is not free. The three methods that Larkspur has gained are left out of its manifest, so no node is said to lack them.
- **Weighed.** Falling back when `view` fails would cost each read the 5 s for which a gateway retries. Recording the methods at `finish-upgrade` would make every node's build a new one, and a restart would then need the ledger.
  A more lenient `roost status` would not help after going back, when the old one runs.
- **Cost.** During the upgrade the page shows no countdown, does not follow an order from another node, and makes a read for each taken seat at each change. A node of 0.3.0 answers the three methods with 404, not 503.
- **Tests.** `the_shop_of_0_3_0_lacks_nothing_beside_todays_and_may_follow_it` uses the record that 0.3.0 left. The page's is the last in `tabs.test.ts`.
