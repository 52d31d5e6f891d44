// One order, followed to its end.
//
// The browser remembers it from before it is sent until its end has been shown. A second order for the
// same seats would fail on the first one's lock, and tell the buyer that nothing was charged.
//
// A server may delete a checkout, which cancels nothing, and a `start` after that is a second order.
// So a failure shows that nothing was charged only if `start` was called once.

import { RoostError } from "roost-client";
import type { Reason, Stage } from "./api.js";
import { seatName } from "./hall.js";
import type { Order } from "./memory.js";
import { element, say, sleep, warnBy } from "./page.js";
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
  let isRepeat = memory.order !== null;
  memory.order = order;
  say("notice", "");
  try {
    while (!(await start(visit, order))) {
      isRepeat = true;
      element("stale-order").hidden = false;
      await sleep(PAUSE_MS);
    }
    const stages = roost.object("checkout", order.id).watch("status", {}, warnBy("stale-order"));
    for await (const { result: status } of stages) {
      // A card is declined only while the order has the seats, so no earlier one has bought them.
      if (
        status === null ||
        (isRepeat && status.stage === "failed" && status.reason !== "declined")
      ) {
        const isSold = await hasTickets(visit, order);
        say("notice", isSold ? describe({ stage: "sold" }, order) : describeDoubt(status));
        memory.forget(order);
        return isSold ? { stage: "sold" } : (status ?? undefined);
      }
      say("notice", describe(status, order));
      if (status.stage === "reserving" || status.stage === "paying") continue;
      memory.forget(order);
      return status;
    }
  } finally {
    element("stale-order").hidden = true;
  }
}

async function hasTickets(visit: Visit, { seats }: Order): Promise<boolean> {
  const { result } = await visit.roost.object("cart", cartId(visit)).read("tickets");
  const bought = result.filter(({ sale }) => sale === visit.sale).flatMap((it) => it.seats);
  return seats.every((seat) => bought.includes(seat));
}

/** Says whether the order is known to have started. This may be repeated. */
async function start(visit: Visit, order: Order): Promise<boolean> {
  const { id, seats } = order;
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
    if (error.refused) memory.forget(order);
    throw error;
  }
}

function describeDoubt(status: { reason: Reason } | null): string {
  const what = status ? REASONS[status.reason] : "The shop has cleared this order away.";
  return `${what} If you were charged, your tickets will show here, or it will be paid back.`;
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
