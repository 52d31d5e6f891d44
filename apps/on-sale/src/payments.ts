// The calls of the bank. An effect may run more than once, so each names its order, and the bank
// charges an order at most once. It also accepts the refund of an order that it has not charged, and
// declines a charge that arrives after that. And it lists the orders of one shop that it has charged or
// refunded since a given time, which a restore needs.

import { effect, type Output, secret, t } from "roost-sdk";
import { card } from "./types.js";

const PAID = 200;
const DECLINED = 402;
/** One turn asks the orders of a whole page. */
const PAGE_LENGTH = 100;

/** For each node that owns orders. So divide what the bank allows by the number of those. */
const bankLimits = { maxAtOnce: 50, maxPerSecond: 100 };

/** Gives false if the card was declined. After ten attempts with no answer, its callback is told. */
export const charge = effect(
  {
    name: "charge",
    args: { shop: t.string(), order: t.string(), card, cents: t.int() },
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

/** A charge that was refunded has no cents. `next` names the next page, unless this is the last. */
export const pageOfCharges = t.object({
  charges: t.array(t.object({ order: t.string(), cents: t.int({ min: 0 }) })),
  next: t.optional(t.string()),
});

export const listCharges = effect(
  {
    name: "list_charges",
    args: { shop: t.string(), since: t.int(), page: t.optional(t.string()) },
    returns: pageOfCharges,
    maxAttempts: 5,
  },
  async ({ shop, since, page = "" }) => {
    const query = new URLSearchParams({ shop, since: `${since}`, page, limit: `${PAGE_LENGTH}` });
    const answer = await fetch(`${secret("BANK_URL")}/charges?${query}`, {
      headers: credentials(),
    });
    if (!answer.ok) throw new Error(`the bank answered ${answer.status}`);
    return (await answer.json()) as Output<typeof pageOfCharges>;
  },
);

function credentials() {
  return { authorization: `Bearer ${secret("BANK_KEY")}` };
}

async function askBank(path: string, body: object, answers: number[]): Promise<number> {
  const { status } = await fetch(`${secret("BANK_URL")}/${path}`, {
    method: "POST",
    headers: { ...credentials(), "content-type": "application/json" },
    body: JSON.stringify(body),
  });
  // To throw means "try again".
  if (!answers.includes(status)) throw new Error(`the bank answered ${status}`);
  return status;
}
