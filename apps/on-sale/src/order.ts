// One checkout. It ends with the seats sold and the card charged once, or with neither.
//
// Each step commits together with the message or the effect that starts the next, so an order goes on
// through any failover. Its id is `BUYER~ANYTHING`, which only that buyer may call, and which names
// the charge to the bank. So never use an id for a second order. Nor delete an order within an hour
// of its charge, or a restore could take it for lost, and pay it back.

import { callback, cell, Refusal, read, type Turn, t, write } from "roost-sdk";
import { Hall } from "./hall.js";
import { charge, refund } from "./payments.js";
import { card, seats } from "./types.js";

const stage = t.enum(
  "reserving",
  "paying",
  "sold",
  "not_held",
  "declined",
  "refunding",
  "refunded",
);
/** How an order stands with the bank: still under way, agreed, or sold though it was paid back. */
export const standing = t.enum("open", "settled", "unpaid");
const purchase = { hall: t.string({ min: 1, max: 128 }), seats };
const context = { ...purchase, buyer: t.string() };

export class Order {
  stage = cell(t.optional(stage), undefined);
  /** For the books. */
  purchase = cell(t.optional(t.object({ ...purchase, cents: t.int() })), undefined);

  start = write(
    { args: { ...purchase, card }, allow: "owner", priority: "high" },
    (args, turn): void => {
      if (this.stage.get()) throw new Refusal("started");
      const buyer = /^(.+)~/s.exec(turn.id)?.[1];
      if (!buyer)
        throw new Refusal("no_buyer", "an order's id starts with its buyer's name and `~`");
      this.stage.set("reserving");
      turn
        .ask(Hall, args.hall, this.reserved, { ...args, buyer })
        .reserve({ order: turn.id, buyer, seats: args.seats });
    },
  );

  reserved = callback(
    { args: { ...context, card }, outcome: t.int() },
    ({ hall, seats, buyer, card, outcome }, turn): void => {
      this.stage.set(outcome.ok ? "paying" : "not_held");
      if (!outcome.ok) return;
      const cents = outcome.value;
      this.purchase.set({ hall, seats, cents });
      const payment = { shop: turn.tenant, order: turn.id, card, cents };
      turn.run(charge, payment, this.charged, { hall, seats, buyer });
    },
  );

  charged = callback(
    { args: context, outcome: t.boolean() },
    ({ hall, seats, buyer, outcome }, turn): void => {
      const claim = { order: turn.id, buyer, seats };
      if (outcome.ok && outcome.value) {
        turn.ask(Hall, hall, this.confirmed).confirm(claim);
        return;
      }
      turn.send(Hall, hall).cancel(claim);
      // An attempt that got no answer may still have charged the card.
      if (outcome.ok) this.stage.set("declined");
      else this.payBack(turn);
    },
  );

  confirmed = callback({ outcome: t.json() }, ({ outcome }, turn): void => {
    if (outcome.ok) this.stage.set("sold");
    else this.payBack(turn);
  });

  refunded = callback({ outcome: t.json() }, ({ outcome }, turn): void => {
    if (outcome.ok) this.stage.set("refunded");
    else this.payBack(turn);
  });

  /** The audit's question. `cents` is what the bank holds, which is paid back if it buys nothing. */
  accountFor = write(
    { args: { cents: t.int() }, returns: standing, allow: "internal" },
    ({ cents }, turn): "open" | "settled" | "unpaid" => {
      const stage = this.stage.get();
      if (stage === "reserving" || stage === "paying" || stage === "refunding") return "open";
      if (stage === "sold") return cents > 0 ? "settled" : "unpaid";
      if (stage === "refunded" || cents === 0) return "settled";
      // The restore has lost this order, or the hold that it had in the old cluster has lapsed here.
      this.payBack(turn);
      return "open";
    },
  );

  status = read({ allow: "owner", priority: "high" }, () => ({
    stage: this.stage.get(),
    ...this.purchase.get(),
  }));

  payBack(turn: Turn): void {
    this.stage.set("refunding");
    turn.run(refund, { order: turn.id }, this.refunded);
  }
}
