// One order, followed to its end.
//
// The tab remembers it from before it is sent until its end has been shown. A second order for the
// same seats would fail on the first one's lock, and tell the buyer that nothing was charged.

import { RoostError } from "roost-client";
import type { Reason, Stage } from "./api.js";
import { element, say, warnBy } from "./page.js";
import { timed, type Visit } from "./visit.js";

const REASONS: Record<Reason, string> = {
  not_admitted: "You have not been admitted yet.",
  not_held: "Your hold ran out, or another order of yours took it.",
  declined: "The card was declined.",
  payment_unanswered: "The bank did not answer.",
  paid_too_late: "The payment came too late.",
};

interface Order {
  id: string;
  seats: number[];
}

export function cartId({ buyer }: Visit): string {
  return `${buyer}~cart`;
}

export function unfinishedOrder(visit: Visit): Order | null {
  return JSON.parse(sessionStorage.getItem(storageKey(visit)) ?? "null");
}

/**
 * Goes on with the unfinished order, or else orders the seats. Resolves with the stage at which the
 * order's seats were settled.
 */
export async function purchase(visit: Visit, seats: number[]): Promise<Stage | undefined> {
  const { roost, buyer } = visit;
  const order = unfinishedOrder(visit) ?? { id: `${buyer}~${await roost.mintId()}`, seats };
  sessionStorage.setItem(storageKey(visit), JSON.stringify(order));
  await start(visit, order);
  const stages = roost.object("checkout", order.id).watch("status", {}, warnBy("stale-order"));
  for await (const { result: status } of stages) {
    if (status === null) continue;
    say("notice", describe(status));
    if (status.stage === "reserving" || status.stage === "paying") continue;
    sessionStorage.removeItem(storageKey(visit));
    element("stale-order").hidden = true;
    return status;
  }
}

/** An order starts only once, so this may be repeated until it is known to have. */
async function start(visit: Visit, { id, seats }: Order): Promise<void> {
  const { roost, sale, terms } = visit;
  // With no payment server the page acts as the box office, which only `roost dev` lets it do.
  const card = terms.takes_cards ? "test-card" : null;
  try {
    await timed(
      roost.object("checkout", id).call("start", { sale, seats, card, cart: cartId(visit) }),
    );
  } catch (error) {
    if (!(error instanceof RoostError && error.refused)) throw error;
    if (error.code === "exists") return;
    sessionStorage.removeItem(storageKey(visit));
    throw error;
  }
}

function storageKey({ sale, buyer }: Visit): string {
  return JSON.stringify(["order", sale, buyer]);
}

function describe(status: Stage): string {
  switch (status.stage) {
    case "reserving":
      return "Reserving your seats…";
    case "paying":
      return "Taking payment…";
    case "sold":
      return "They’re yours. Enjoy the show!";
    case "failed":
      return `${REASONS[status.reason]} Nothing was charged for this order.`;
    default:
      return `${REASONS[status.reason]} Any charge will be paid back.`;
  }
}
