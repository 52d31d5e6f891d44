# A restored tenant stays shut until it is reconciled

## The problem

A restore loses what the old cluster did after the export, and the outside world keeps it. Release 0.4.0 served clients and ran effects from the first imported object on. Three scripts showed the result on real processes:

| Story | Result |
|---|---|
| A keyed order comes after the export, and is repeated to the restored cluster | Charged twice |
| A copy is imported beside its live original, and gets the same order | The copy refunds the original's sale |
| Ann pays after the export, and Bob buys her seat in the restored shop | Two charges stand for one seat |

Larkspur had grown three defences: refunds of guessed references, a search by each order, and held orders. The README still listed seven wrong answers of this kind. All have one cause: the new cluster acts before it knows what the old one did, or that it has stopped.

## The rule

An import shuts its tenants. `roost resume` is the operator's word that the old cluster has stopped. It releases effects, calls `after_restore`, and opens on success.

| Option | Against it |
|---|---|
| Hold only effects | Bob still gets Ann's seat |
| Derive effect keys from idempotency keys | The bank replays an approval that was refunded since |
| Seed hash tables, so that repeated work keeps its keys | Time, randomness and lost requests remain |
| **Shut, reconcile, open** | One more command, and a minute's audit for Larkspur |

The others were rejected by argument. The stage is in the cluster's map, so the gateway, the owner and the simulator read the same thing.

## Smaller choices

**How an app declares the method.** A registration in `App` would have needed a twin in the TypeScript SDK and in its description. A method's name needs neither, and works with a bundle of any SDK. A misspelt name is safe: an app with effects then needs `--accept-repeats`.

**How it waits.** An audit outlasts the 5 s of a call, so the command polls until it hears true. Each run calls a new id. With a fixed one, a file that was exported after an earlier resume would hold a finished audit.

**How an operator answers it.** The first draft forgot that no call reaches a shut tenant, so nobody could have named `lost_sales`. Hence `--args`. The second gave all of those to every method, and the compiled-in shop refused a TypeScript app's. Each now gets those that it declares. `--accept-repeats` does not skip a method that fails.

**A node that has missed the import.** The first draft wanted every node to hear of it, but imports are tested beside dead nodes. Now all but two must, so any majority has one that knows, and that tells its peers before it sends them anything else. News takes a sync to save, so a node that has heard it runs no effect and serves no client until then.

That was not enough. A tester (a model) started such a node while clients were calling it, and it deleted a restored object and listed the restored ids. It had admitted both requests before any news came. Owners refused calls from such a gateway, but not deletes. They now refuse those too, so an admin's delete during an import is an operation of its own. At first it went in Roost's own name, but a key belongs to its caller, and a model reviewer showed that a repeat after `resume` then deleted the imported object. A listing checks again once it has its ids. Such a node would also have told `resume` that there was no `after_restore`, so it now reads the ledger first.

**Held effects** wait in their objects, not in the node's queue, where they would hold up other tenants. Each is looked at every 5 s, and at most 1,000 a second on a node.

**Which tenants are shut.** At first, those with objects in the file. But a tenant that was empty at the export may have taken payments since, so the header now names them all.

**Files of one class** shut a tenant only if it is empty. Otherwise repairing one class would stop a live shop.

**An unfinished upgrade** refuses every import. A node of 0.4.0 would neither stay shut nor mark a put-back.

## Larkspur

The audit lists from the beginning of time, not from `since`. If Monday's file was resumed before Tuesday's, the charge that it refunded is older than Tuesday's export.

The old audit left alone any charge that its hall knew. But a partial export can have the hall and lack the order, and a hall can go back to the middle of a sale. So a hall now notes which payments have bought nothing, and in which life. That costs a row for each payment until it sells.

A hall that is put back has forgotten sales whose buyers have tickets.

| Option | Against it |
|---|---|
| Shut the tenant | Stops every sale for a minute to mend one hall |
| Refund the forgotten sales by itself | Cannot be undone. The operator may have given the seats back, or the file may be of a cluster that still runs |
| Hold its orders until the audit ends | The mechanism that was being deleted |
| **Fail card orders as `hall_closed`, check without refunding, and open if all is accounted for** | The first order is turned away even if nothing was forgotten |

Less could be deleted than planned. Rows and waiting messages of 0.4.0 must still be read whole, so 6 dead fields and 25 short methods stay.

A shop with no payment server has nothing to audit, and must resume at once. But so would one whose operator forgot to set it. So a hall's first card leaves a note, and a shop with that note stays shut. Files of 0.4.0 have none.

## Two smaller fixes

**A partial export's doubtful messages** become failed work. The export meets sender and receiver in any order, so it cannot mark the sender's copy. It knows all mail in transit before any object, so it marks the receiver. The wire did not change.

**A recovery begins a branch of each list.** A shard's own generation would not do, since an object can move to a shard that never recovered. So it is the cluster's count of waivers and fences.

## The check

`run_rival_restores` restores random files in random order beside a live shop, with rehearsals, moves and node failures. No request may reach the bank before `resume`, and no client may be served before the opening. Then each standing charge must be of an order in the file, and end as one sale or one refund. It catches both planted bugs: effects before `resume`, and clients before the opening.

In 150 seeds, 454 copies were resumed. 224 opened at once, 127 once a lost hall was named, and 103 once their unpaid seats were accepted. None broke a check.

On real processes, the three stories above now hold. Larkspur's `resume` took 60 s, nearly all of it the wait for its second listing. That of a small TypeScript app took under 2 s.
