# An order's audit ended without the refund that it owed

Found by a model tester of the operator's tools, on real processes.

| Two charges stood if | Cause | Fix |
|---|---|---|
| `finish-upgrade` ran while the audit was waiting to list again | It asked at each page whether orders can be held, though its own order never was | An order that has searched starts its audit by another method |
| The listing failed for a moment with 302, 400, 401, 403 or a page of HTML | That counts as a server that cannot list, which ended both the search and the audit | Such an order [is held](unlisted-halls-charge-twice.md). An audit that follows a good listing tries again whatever the answer |

The tester proposed that only 404, 405 and 501 count as "cannot list". That would leave an outage that answers 404, and would stop at its upgrade a shop whose server always answers 403.

**Cost.** Two more rows in an order's audit, until it deletes itself.

**Tests.** `an_order_that_was_never_held_gets_its_refund_though_the_upgrade_is_finished_meanwhile` and `a_restored_halls_audits_outlast_a_moment_in_which_the_server_denies_its_list`.
