// One order, followed to its end.
//
// The browser remembers it from before it is sent until its end has been shown. An order from another
// site may still take its seats first, so the hall has the last word on what has become of them.
//
// It is sent again only while the holds for which Buy was pressed still stand. A buyer who has put
// those seats back has given it up, even if they hold them again now.
//
// A server may delete a checkout, which cancels nothing, and a `start` after that is a second order.
// So a failure shows that nothing was charged only if `start` was called once.

import { RoostError } from "roost-client";
import type { Reason, Stage } from "./api.js";
import { seatNames } from "./hall.js";
import type { Order } from "./memory.js";
import { element, say, sleep, warnBy } from "./page.js";
import type { Hold, View } from "./view.js";
import { timed, type Visit } from "./visit.js";

const REASONS: Record<Reason, string> = {
  not_admitted: "You have not been admitted yet.",
  not_held: "Your hold ran out, or another order of yours took it.",
  declined: "The card was declined.",
  payment_unanswered: "The bank did not answer.",
  paid_too_late: "The payment came too late.",
  hall_closed: "This hall takes no cards just now. Please try again later.",
};

const PAUSE_MS = 1_000;
const SLOW_AFTER_MS = 3_000;

export async function newOrder({ roost, buyer }: Visit, holds: Hold[]): Promise<Order> {
  const [seats, heldUntil] = [holds.map(({ seat }) => seat), holds.map(({ until }) => until)];
  return { id: `${buyer}~${await roost.mintId()}`, seats, heldUntil };
}

/** Starts the order unless it has begun or been given up, and follows it. */
export async function purchase(visit: Visit, view: View, order: Order): Promise<void> {
  let isRepeat = visit.memory.order !== null;
  visit.memory.order = order;
  try {
    while ((!isRepeat || (await hasItsHolds(view, order))) && !(await start(visit, order))) {
      isRepeat = true;
      element("stale-order").hidden = false;
      await sleep(PAUSE_MS);
    }
  } finally {
    element("stale-order").hidden = true;
  }
  await follow(visit, view, order, isRepeat);
}

/** Tells of an order that has begun, until its seats are settled. */
export async function follow(visit: Visit, view: View, order: Order, isRepeat = false) {
  const checkout = visit.roost.object("checkout", order.id);
  const slow = setTimeout(() => {
    element("slow-order").hidden = false;
  }, SLOW_AFTER_MS);
  try {
    // A watch is never behind what this client has seen, so it cannot then miss the order's start.
    await checkout.read("status");
    for await (const { result: status } of checkout.watch("status", {}, warnBy("stale-order"))) {
      if (status && ["reserving", "paying"].includes(status.stage)) {
        say("notice", describe(status, order));
        continue;
      }
      await view.refresh();
      say("notice", describeEnd(status, order, view, isRepeat));
      return visit.memory.forget(order);
    }
  } finally {
    clearTimeout(slow);
    element("slow-order").hidden = true;
    element("stale-order").hidden = true;
  }
}

async function hasItsHolds(view: View, { id, seats, heldUntil }: Order): Promise<boolean> {
  await view.refresh();
  if (view.payingOrder?.id === id) return true;
  return seats.every((seat, nth) =>
    view.holds.some((hold) => hold.seat === seat && hold.until === heldUntil?.[nth]),
  );
}

/** Says whether the order is known to have started. This may be repeated. */
async function start(visit: Visit, order: Order): Promise<boolean> {
  const { id, seats } = order;
  const { roost, sale, buyer, memory, terms } = visit;
  // With no payment server the page acts as the box office, which only `roost dev` lets it do.
  const card = terms.takes_cards ? "test-card" : null;
  try {
    await timed(
      roost.object("checkout", id).call("start", { sale, seats, card, cart: `${buyer}~cart` }),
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

function describeEnd(status: Stage | null, order: Order, view: View, isRepeat: boolean): string {
  const isSold = order.seats.every((seat) => view.stateOf(seat) === "sold");
  if (isSold || status?.stage === "sold") return describe({ stage: "sold" }, order);
  const doubt = "If you were charged, your tickets will show here, or it will be paid back.";
  if (status === null)
    return `The shop has no record of your order for ${seatNames(order.seats)}. ${doubt}`;
  // A card is declined only while the order has the seats, so no earlier one has bought them.
  if (isRepeat && status.stage === "failed" && status.reason !== "declined") {
    return `${REASONS[status.reason]} ${doubt}`;
  }
  // The order's word to unlock its seats may still be on its way to the hall.
  const isUnlocking = view.payingOrder?.id === order.id;
  const freed = order.seats.filter((seat) => isUnlocking || !view.stateOf(seat));
  const loss = freed.length > 0 ? ` You no longer hold ${seatNames(freed)}.` : "";
  return describe(status, order) + loss;
}

function describe(status: Stage, order: Order): string {
  switch (status.stage) {
    case "reserving":
      return "Reserving your seats…";
    case "paying":
      return "Taking payment…";
    case "sold":
      return `They’re yours: ${seatNames(order.seats)}. Enjoy the show!`;
    case "failed":
      return `${REASONS[status.reason]} Nothing was charged for this order.`;
    default:
      return `${REASONS[status.reason]} Any charge will be paid back.`;
  }
}
