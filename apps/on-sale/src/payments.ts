// The calls of the bank. An effect may run more than once, so each names its order, and the bank
// charges an order at most once. It also accepts the refund of an order that it has not charged, and
// declines a charge that arrives after that.

import { effect, secret, t } from "roost-sdk";
import { card } from "./types.js";

const PAID = 200;
const DECLINED = 402;

/** For each node that owns orders. So divide what the bank allows by the number of those. */
const bankLimits = { maxAtOnce: 50, maxPerSecond: 100 };

/** Gives false if the card was declined. After ten attempts with no answer, its callback is told. */
export const charge = effect(
  {
    name: "charge",
    args: { order: t.string(), card, cents: t.int() },
    returns: t.boolean(),
    ...bankLimits,
  },
  async (args) => (await askBank("charges", args, [PAID, DECLINED])) === PAID,
);

export const refund = effect(
  { name: "refund", args: { order: t.string() }, maxAttempts: Infinity, ...bankLimits },
  async (args) => {
    await askBank("refunds", args, [PAID]);
  },
);

async function askBank(path: string, body: object, answers: number[]): Promise<number> {
  const { status } = await fetch(`${secret("BANK_URL")}/${path}`, {
    method: "POST",
    headers: { authorization: `Bearer ${secret("BANK_KEY")}`, "content-type": "application/json" },
    body: JSON.stringify(body),
  });
  // To throw means "try again".
  if (!answers.includes(status)) throw new Error(`the bank answered ${status}`);
  return status;
}
