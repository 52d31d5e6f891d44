// One order, followed to its end.

import type { Reason, Stage } from "./api.js";
import { say } from "./page.js";
import { timed, type Visit } from "./visit.js";

const REASONS: Record<Reason, string> = {
  not_admitted: "You have not been admitted yet.",
  not_held: "Your hold ran out.",
  declined: "The card was declined.",
  payment_unanswered: "The bank did not answer.",
  paid_too_late: "The payment came too late.",
};

export function cartId({ buyer }: Visit): string {
  return `${buyer}~cart`;
}

/** Resolves with the stage at which the order's seats were settled. */
export async function purchase(visit: Visit, seats: number[]): Promise<Stage | undefined> {
  const { roost, sale, buyer, terms } = visit;
  const order = roost.object("checkout", `${buyer}~${await roost.mintId()}`);
  // With no payment server the page acts as the box office, which only `roost dev` lets it do.
  const card = terms.takes_cards ? "test-card" : null;
  await timed(order.call("start", { sale, seats, card, cart: cartId(visit) }));
  for await (const { result: status } of order.watch("status")) {
    if (status === null) continue;
    say("notice", describe(status));
    if (status.stage !== "reserving" && status.stage !== "paying") return status;
  }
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
      return `${REASONS[status.reason]} Nothing was charged.`;
    default:
      return `${REASONS[status.reason]} Any charge will be paid back.`;
  }
}
