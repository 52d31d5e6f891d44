# Larkspur, in detail

This is how it worked at `adbfe750`, when these details [left the manual](../short-manual.md#the-second-cut). The code has the present values.

## The page

Run `roost dev` and open <http://127.0.0.1:7100>. A browser is one buyer, and keeps its tickets. "Add a buyer" opens a tab as another, and so does `?buyer=NAME`. Such a tab's address names its buyer to that browser alone. Each can enter through its own site, and sees the same holds and order in any tab and at any node. An order that may not have arrived is sent again only while its holds still stand. The page has no sign-in, so it works only where calls need no token.

## The queue

A queue guards the hall, or seat map, of the same id once a server has called its `pace`, `admit` or `guard_hall`, as `POST /shop/sales/SALE` does. Either may be made first.
The hall then refuses a user's hold with `not_admitted` until the queue has admitted that user. Servers may hold seats for anyone.

- `progress` and `position` show an admission only once the hall knows of it. Until then a position has `admitting: true`, which is enough for a checkout.
- A queue admits nobody until it has heard whether its id has a hall.
- A hall asks its queue when a user first holds a seat, and users' holds wait for the list of those admitted. That takes about 2 s for a queue of 200,000.
- Either wait ends after 4 s with the retryable 503 `unavailable`.
- A hall that heard of no queue is open to all until a queue's message reaches it, unless `create_guarded` made it.
- The hall's list outlasts a deleted queue, until a new one guards the hall. A hall that is created again starts with no list.

## Checkout

`start` refuses with `too_many_seats` an order that the hall could not lock in one turn. That is beyond about 18,000 adjacent seats,
or 3,000 if the order's id is as long as it may be.

The seat map alone decides whether an order gets its seats, so each charge ends in one sale or one
refund. `sold`, `failed` and `refunded` are final, whatever message arrives later, and a cart gets each order's tickets once.
Deleting a checkout drops its status and cancels nothing: the order still runs to its end.

The card is kept only until its charge has an outcome, so an export shows only the cards of orders that are `reserving` or `paying`, and of some old ones.

The server may speak HTTP, or TLS 1.2 or 1.3 under a public authority. If its name has several addresses, they are tried 250 ms apart.

## After a restore

`roost resume` audits the payments, and opens the shop only if that ends well. Each charge that then stands is of a sold seat, or of an order that is under way. It takes a minute, or no time in a shop that has no payment server and has never taken a card.

| An order that | Does this |
|---|---|
| Is in the file, and whose hall has yet to sell its seats | Is `refunded`, as `not_held` or `paid_too_late`, even if the old cluster sold it. The payment server would replay its approval though it had been refunded since. The buyer orders again. |
| Came after the export | Is lost, and the audit refunds its charge. If it is sent again, it pays anew. |

If the audit finds what it cannot put right, `resume` fails with one of these. Run it again with `--args`, as in `roost resume --args '{"lost_sales": ["gig"], "accept": ["unpaid"]}'`.

| Refusal | Means | What to do |
|---|---|---|
| `unlisted` | The payment server cannot list, has not answered for 15 s, or is not set | Put that right. Or refund at the server all that the shop has charged since `began`, the time in the export's first line, and `accept` it. The file's own date is too late. Wait for charges that are on their way, and allow for the server's clock |
| `unsure` | Some sales have charges that their hall does not know: it was made after the export, was put back, or is another shop's | Name in `lost_sales` those to refund, and `accept` the rest |
| `unpaid` | Some sold seats have had their charge refunded, as when an older file was resumed before this one | Restore an export of that cluster instead. Or `accept` it, and the seats stay sold |

Tenants may share a payment server. Give two live clusters with a tenant of the same name separate accounts, or each audit is `unsure` of the other's sales. Some old charges have no label, so no audit finds them.

### Auditing the payments

An audit lists the tenant's charges, and refunds each that a restore has lost. It lists again after a minute, for charges that were still on their way. It is safe while the shop sells, and you can start one yourself:

```sh
curl -H "Authorization: Bearer $SERVER_TOKEN" -d '{"since_ms": 1799137800000}' $ROOST/v1/objects/payment_audit/monday/start
curl -H "Authorization: Bearer $SERVER_TOKEN" $ROOST/v1/objects/payment_audit/monday/status
```

Its stage goes from `running` to `done`, `unsure` with up to 1,000 `sales`, `unpaid`, or `failed` if the server cannot list or has not answered for a day and a half. `refunded` lists what it has refunded, and `unpaid` the unpaid seats, except those that Roost 0.3 sold.
`resume` prints the id of its own audit, which is kept only if it found something. An audit waits for `finish-upgrade`, and is deleted after 30 days.

### A hall that is put back

A hall that is put back sells on none of its old locks, so the orders that were paying are refunded. It has also forgotten its later sales, whose buyers have tickets. So it takes no card until it has been audited.

Meanwhile an order with a card fails as `hall_closed`, with nothing charged and its hold kept. That starts an audit with the hall's id, which refunds nothing. If the hall accounts for every charge of its sale, it opens at once. Otherwise that audit's `status` says why not. Then do one of these, and call the hall's `reopen`:

- Refund the forgotten sales, by an audit with the sale in `lost_sales`. Their orders still say `sold`.
- Give their buyers the seats again, with `hold` and `buy`.

Put a hall or a queue back with `--timers then`. Without its timers, a hall's old holds last until a call next changes a seat, and a queue admits nobody by itself until you set its `pace` to zero and back.
Then call the queue's `guard_hall`, or the hall may refuse the buyers who were admitted since the export.
