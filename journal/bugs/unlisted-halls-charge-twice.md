# Some halls still charged twice after a restore, if the payment server could not list

Found by a model that reviewed [held orders](restored-shop-guesses-at-charges.md). It saw that a `known_bug_` test had become a test of the hold, though the hold had gaps.

| A repeated order paid twice | Cause | Fix |
|---|---|---|
| If one file from before `finish-upgrade` was restored twice | A hall knew of a restore only by a note of its own, which such a file lacks | An import marks the life that it draws, and `Turn::is_restored_since_0_4` shows the mark. The note is gone |
| If the restored cluster had not finished its upgrade | No order searched, since 0.3.0 lacks the methods | A marked hall refuses a lock to an order that has not searched, and the order then searches |
| In a hall that was made again, if the server could not list or answered 404 in an outage | Such a hall sold, or each new hall would have needed an operator | It holds. One `resume_payments` with `new_halls` covers all until the next restore |

The ledger `new-halls` keeps that word, with the life in which it was given. A hall that was never restored gives it too, at its first payment, so an import of another tenant holds nothing.

| Option, each only reasoned | Why not |
|---|---|
| Hold every hall that has an earlier life | A shop that 0.3.0 restored long ago would stop at the upgrade |
| Have every order search before `finish-upgrade` | It would wait for any hall that a node of 0.3.0 owns |
| Leave marks at the payment server, by refunding derived references, and find them by charges that it declines | Each probe that finds none charges a card, and 0.3.0 leaves no marks |

**Cost.** With a server that cannot list, a hall that is put back now holds its orders in any cluster, and a shop that 0.3.0 restored may need one `resume_payments` for its new halls.
In a mixed cluster, an order on a node of 0.3.0 takes a marked hall's refusal for `not_held`. A life's name has 44 random bits, not 64. Each lock and sale reads the row of lives, and each hall's first payment sends two messages. None was measured.

**What stays.** `resume_payments` is the operator's word that the lost charges are refunded. If it is false, [no cluster can tell](restored-twice-charged-twice.md), and to hold on would stop the shop for good.
A hall that is made again before `finish-upgrade` looks like one that 0.3.0 made, and sells. Both have `known_bug_` stories in `repeated_effects.rs`.

**Tests.** These failed without the fix: `a_restored_hall_holds_its_orders_though_its_file_or_its_cluster_is_from_before_finish_upgrade`, `a_hall_that_is_made_anew_holds_its_orders_while_its_server_says_that_it_cannot_list`
and `new_halls_are_held_by_their_own_shops_restore_and_by_no_other_import`.
