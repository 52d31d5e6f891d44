// Infinite limits, a call that nobody awaits and a key of words, for the tests in `crates/roost-sandbox`.

import { app, effect, Refusal, read, route, t, table, write } from "roost-sdk";

const refund = effect({ name: "refund", maxAttempts: Infinity }, async () => {});
const notify = effect({ name: "notify" }, async () => {});

class Voucher {
  cancel = write({ keyLifetimeMs: Infinity }, (_, turn) => {
    turn.run(refund, {});
    turn.run(notify, {});
  });
  redeem = write({}, () => {
    throw new Refusal("spent");
  });
}

class Stand {
  sold = table(t.enum("floor"), t.int());
  count = read({}, () => [...this.sold.range()].length);
}

const redeem = route({ method: "GET", path: "/" }, (_, edge) => {
  edge.object(Voucher, "v").redeem();
  return new Response();
});

export default app({
  classes: { voucher: Voucher, stand: Stand },
  effects: [refund, notify],
  routes: [redeem],
});
