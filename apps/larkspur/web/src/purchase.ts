// One order, followed to its end.
//
// The tab remembers it from before it is sent until its end has been shown. A second order for the
// same seats would fail on the first one's lock, and tell the buyer that nothing was charged.

import { RoostError } from "roost-client";
import type { Reason, Stage } from "./api.js";
import { seatName } from "./hall.js";
import type { Order } from "./memory.js";
import { element, say, warnBy } from "./page.js";
import { timed, type Visit } from "./visit.js";

const REASONS: Record<Reason, string> = {
  not_admitted: "You have not been admitted yet.",
  not_held: "Your hold ran out, or another order of yours took it.",
  declined: "The card was declined.",
  payment_unanswered: "The bank did not answer.",
  paid_too_late: "The payment came too late.",
};

const PAUSE_MS = 1_000;

export function cartId({ buyer }: Visit): string {
  return `${buyer}~cart`;
}

export function namesOf({ seats }: Order): string {
  return seats.map(seatName).join(", ");
}

export async function newOrder({ roost, buyer }: Visit, seats: number[]): Promise<Order> {
  return { id: `${buyer}~${await roost.mintId()}`, seats };
}

/** Starts the order unless it has begun, and resolves with the stage that settled its seats. */
export async function purchase(visit: Visit, order: Order): Promise<Stage | undefined> {
  const { roost, memory } = visit;
  memory.order = order;
  say("notice", "");
  try {
    while (!(await start(visit, order))) {
      element("stale-order").hidden = false;
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
    }
    const stages = roost.object("checkout", order.id).watch("status", {}, warnBy("stale-order"));
    for await (const { result: status } of stages) {
      if (status === null) continue;
      say("notice", describe(status, order));
      if (status.stage === "reserving" || status.stage === "paying") continue;
      memory.order = null;
      return status;
    }
  } finally {
    element("stale-order").hidden = true;
  }
}

/** Says whether the order is known to have started. It starts only once, so this may be repeated. */
async function start(visit: Visit, { id, seats }: Order): Promise<boolean> {
  const { roost, sale, memory, terms } = visit;
  // With no payment server the page acts as the box office, which only `roost dev` lets it do.
  const card = terms.takes_cards ? "test-card" : null;
  try {
    await timed(
      roost.object("checkout", id).call("start", { sale, seats, card, cart: cartId(visit) }),
    );
    return true;
  } catch (error) {
    if (!(error instanceof RoostError)) throw error;
    if (error.retryable) return false;
    if (error.refused && error.code === "exists") return true;
    if (error.refused) memory.order = null;
    throw error;
  }
}

function describe(status: Stage, order: Order): string {
  switch (status.stage) {
    case "reserving":
      return "Reserving your seats…";
    case "paying":
      return "Taking payment…";
    case "sold":
      return `They’re yours: ${namesOf(order)}. Enjoy the show!`;
    case "failed":
      return `${REASONS[status.reason]} Nothing was charged for this order.`;
    default:
      return `${REASONS[status.reason]} Any charge will be paid back.`;
  }
}
