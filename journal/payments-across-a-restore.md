# Payments across a restore

A restore loses what the old cluster did after the export, and the payment server keeps it. That server replays its first answer under a repeated key, and has no
request that only reads. An order that is repeated in the new cluster had one of three fates in the old one.

| The new cluster | It was never charged | It was charged | It was charged and refunded |
|---|---|---|---|
| Charges under a new key, as d031bd6 did | Right | Two charges | Right |
| Charges under the old key, as the review proposed | Right | Right | A seat for nothing |
| Charges under the old key, and the server declines a refunded one even so | Right | Right | Right, but real servers do not |
| **Refunds the old reference, and charges a new one** | Right | Right | Right |

Only the last row needs to know nothing. It was not the first plan: the second row was, until it was laid beside K19, which is the same replay.

## Why the runtime does not derive effect keys from idempotency keys

The manual lets a key be used again after 15 minutes, or on an id that was deleted. Such a request must get new effect keys, or a real charge is swallowed. A
repeat after a restore must get the old ones. Both find no record of the key. A count of uses tells them apart only if it is kept for ever, for every key and
through deletes, and it would still give the second row above. A hall can keep such a count, because it has few orders and its own end.

## Where the name comes from

| Option | Why not |
|---|---|
| The order's id alone | An id is used again after a delete, and one refund would undo both orders. |
| The order's version | A restore raises it, and deletes of other ids move it. |
| The end of the buyer's hold | It differs if the hold too is sent again. |
| An object beside the hall that is never deleted | A fresh cluster with the same ids would replay old approvals, in plain use. |
| A count of restores, with the reference as the charge's key | It was built first, in 1f4eec2. Tenants and sibling clusters shared names, and sold seats on each other's approvals. Imports of other objects moved the count. |
| **A unique name for each life of the hall, with the effect's own key** | Chosen. A second restore of one file cannot name the first's charges, and [charges twice](bugs/restored-twice-charged-twice.md). But no sale rests on a replay. |

The hall drew that name itself at first. [Each import now does](bugs/restored-twice-charged-twice.md), so that no export lacks it.

The hash is SHA-256, since a buyer chooses part of its input.

## Two checks that had grown weaker

A model tester noticed both. The simulator's payment server had come to forbid a second charge of a reference, not of an order. It forbids one of an order again, unless the
story says that it starts another under that id. And an importing object was let off its confinement if it had no data rows. It must now have no work or keys either.
