# The page said "Nothing was charged" of an order that was sold

Found by a model tester of the clients.

- **How it showed.** A buyer left the page while paying. The order was sold, a server deleted the ended checkout, and the buyer came back.
- **Cause.** The page calls `start` again for the order that it remembers. On a deleted id that is a second order, which fails as `not_held`.
- **Fix.** A failure shows that nothing was charged only if the page called `start` once, or the card was declined. Otherwise the page looks in the cart. If the seats are there it says so, and if not it makes no claim, since a deleted order may still be paying.
  It does the same if the checkout is deleted while it watches, where it used to wait for ever. That path has no test.
- **Test.** "an order that was sold and cleared away while its buyer was gone is called sold".
- **Cost.** After a reload, an order that really failed gets the more cautious words too.
