// Holds the bank's books against the orders after a restore, so that each charge ends in one sale or one
// refund. A restore loses the orders that came after its export, but the bank keeps their money.
//
// It goes through the books again and again, until no order in them is under way.

import { callback, cell, expireAfter, Refusal, type Turn, t, table, write } from "roost-sdk";
import { Order, standing } from "./order.js";
import { listCharges, pageOfCharges } from "./payments.js";

const MONTH_MS = 30 * 24 * 60 * 60_000;
/** The bank's clock may be behind the cluster's. */
const BANK_CLOCK_ERROR_MS = 60 * 60_000;
/** A charge that the old cluster sent as it stopped may still be on its way to the bank. */
const LATE_CHARGE_MS = 60_000;
const BETWEEN_PASSES_MS = 2_000;

const progress = t.object({
  since: t.int(),
  /** The last pass begins no sooner. */
  quiet_at: t.int(),
  began_at: t.int(),
  /** The page, or the answers of its orders, that this pass waits for. Zero once it has ended. */
  awaited: t.int(),
  next_page: t.optional(t.string()),
  has_open_orders: t.boolean(),
});

export class Audit {
  expiry = expireAfter(MONTH_MS);
  progress = cell(t.optional(progress), undefined);
  /** Why some charges could not be checked. */
  failure = cell(t.optional(t.string()), undefined);
  /** Orders that are sold, though the bank has paid them back. */
  unpaid = table(t.string(), t.boolean());

  /** `roost resume` calls this until it returns true, and only then opens the shop. */
  afterRestore = write(
    {
      args: { since: t.int(), accept: t.optional(t.array(t.enum("unlisted", "unpaid"))) },
      returns: t.boolean(),
    },
    ({ since, accept = [] }, turn): boolean => {
      if (!this.hasEnded(since, turn)) return false;
      const [failure, [unpaid]] = [this.failure.get(), this.unpaid];
      if (failure !== undefined && !accept.includes("unlisted")) {
        throw new Refusal("unlisted", `the bank's charges cannot be checked: ${failure}`);
      }
      if (unpaid && !accept.includes("unpaid")) {
        throw new Refusal("unpaid", `some sold orders have been paid back, such as ${unpaid[0]}`);
      }
      return true;
    },
  );

  listed = callback({ outcome: pageOfCharges }, ({ outcome }, turn): void => {
    if (!outcome.ok) this.failure.set(outcome.detail);
    const { charges, next } = outcome.ok ? outcome.value : { charges: [], next: undefined };
    for (const { order, cents } of charges) {
      turn.ask(Order, order, this.answered, { order }).accountFor({ cents });
    }
    this.progress.update((it) => it && { ...it, awaited: charges.length + 1, next_page: next });
    this.countAnswer(turn);
  });

  answered = callback(
    { args: { order: t.string() }, outcome: standing },
    ({ order, outcome }, turn): void => {
      if (!outcome.ok) this.failure.set(`${order}: ${outcome.detail}`);
      else if (outcome.value === "unpaid") this.unpaid.set(order, true);
      else if (outcome.value === "open") {
        this.progress.update((it) => it && { ...it, has_open_orders: true });
      }
      this.countAnswer(turn);
    },
  );

  /** Begins another pass if one is due. */
  hasEnded(since: number, turn: Turn): boolean {
    const [last, now] = [this.progress.get(), Date.now()];
    if (last) {
      if (last.awaited > 0) return false;
      if (this.failure.get() !== undefined) return true;
      if (last.began_at >= last.quiet_at && !last.has_open_orders) return true;
      if (now < Math.max(last.quiet_at, last.began_at + BETWEEN_PASSES_MS)) return false;
    }
    this.progress.set({
      since: Math.max(0, since - BANK_CLOCK_ERROR_MS),
      quiet_at: last?.quiet_at ?? now + LATE_CHARGE_MS,
      began_at: now,
      awaited: 0,
      has_open_orders: false,
    });
    this.list(turn);
    return false;
  }

  countAnswer(turn: Turn): void {
    this.progress.update((it) => it && { ...it, awaited: it.awaited - 1 });
    const { awaited, next_page } = this.progress.get() ?? {};
    if (awaited === 0 && next_page !== undefined) this.list(turn);
  }

  list(turn: Turn): void {
    const progress = this.progress.get();
    if (!progress) return;
    const { since, next_page } = progress;
    turn.run(listCharges, { shop: turn.tenant, since, page: next_page }, this.listed);
    this.progress.set({ ...progress, awaited: 1 });
  }
}
