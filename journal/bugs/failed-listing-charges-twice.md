# One failed listing made a restored shop charge twice

Found by a model tester, whose part was the fixes to sales. It came with [held orders](restored-shop-guesses-at-charges.md), and was in no release.

**How it showed.** A hall was made after the export, sold a seat, and was made again after the restore. The order was sent again while the bank answered 503 for 1 s. It was sold, and two charges stood.
By the code, the same order with no hall ended as `failed`, though its charge stood.

**Cause.** A hall that was not itself restored sells if its server cannot list. The search took a failed listing for that.

**Fix.** Only the server's own word that it cannot list lets such an order go on, and only if it has given that search no page. A failure holds the order until the next search.
To hold and change nothing else would have been wrong: any hold made the order need a list, so one 503 from a server that cannot list would have held it for good.

**Cost.** After an import, orders wait while listings fail, and their buyers' holds may run out. A server that answers every listing with 500, or never, now needs `resume_payments` for each new hall too.

**Left.** An outage that looks like a server with no list, such as a 404 or a page of HTML with 200, is still taken for one. That [now holds the order too](unlisted-halls-charge-twice.md).

**Tests.** `a_listing_that_fails_is_not_taken_for_one_with_no_charge` failed without the fix. `a_new_hall_needs_no_operator_after_an_outage_of_a_server_that_cannot_list` guards against the wrong fix, which we did not run.

## Why no test saw it

The tester also found that the restore stories had grown weaker. Most called `resume_payments`, which skips the search. None failed a listing for a moment. And the simulated bank no longer served `list_charges`, which audits use before `finish-upgrade`.

Those stories now run in each of the five ways of `restored_shops.rs`, of which only one has an operator. Two that need a list run in the two ways that give one.
We first used `Sim::before_finish_upgrade`, and orders were still held: it changes the cluster's map, but not what a turn is told. `install_upgrading_shop` does that.
The new ways showed one thing more. A hall from before release 0.2 has no name, so a repeated order there is held until an audit names its sale. That is safe, and the manual now says it.
