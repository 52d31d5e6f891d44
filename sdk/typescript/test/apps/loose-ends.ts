// Limits that are infinite and a call that nobody awaits, for the tests in `crates/roost-sandbox`.

import { app, effect, Refusal, route, write } from "roost-sdk";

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

const redeem = route({ method: "GET", path: "/" }, (_, edge) => {
  edge.object(Voucher, "v").redeem();
  return new Response();
});

export default app({ classes: { voucher: Voucher }, effects: [refund, notify], routes: [redeem] });
