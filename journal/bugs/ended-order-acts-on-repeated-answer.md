# An order that had ended acted on an answer that came again

Found by a model tester, who put a hall or a queue back into a live cluster with its old replies. Of 60 orders, 5 went from `refunded` to `sold` with no charge,
4 to 6 carts got a ticket twice, and 4 or 5 sold orders said `refunded`.

**Cause.** Each step carries its order, so that a deleted checkout runs on, and no step asked the stored stage whether it was still due. `enter` overwrote any stage.

**Fix.** The runtime should never deliver a reply twice, and that is mended in the import. The shop no longer relies on it:

- A step is dropped if the checkout holds that order at a *later* stage. The tester proposed to require the step's own stage. That would strand a charge whenever a checkout's data is put back to an earlier stage while its work goes on.
- A refund is never dropped, but nothing leaves a final stage.
- A deleted checkout has no stage, so the cart remembers each order's reference. Comparing sale and seats would need no new member, but would drop the ticket of a hall that is made again under its id. The reference is sent only after `finish-upgrade`.
- A restored hall [sells on no old lock](live-import-fails-good-orders.md).

**Tests.** Larkspur's `repeated_answers.rs`.
