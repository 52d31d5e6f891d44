// One order, followed to its end. The tab remembers it from before it is sent, so a reload goes on with
// the same order, and an order starts only once however often it is sent.

import type { Stage } from "./api.js";
import { buyer, resultsOf, roost, sale, untilAnswered } from "./connection.js";
import { say } from "./document.js";
import { seatNames } from "./seats.js";

export interface Order {
  id?: string;
  seats: number[];
  card: string;
}

const MEMORY = `order for ${sale}`;
const UNDER_WAY = {
  reserving: "Placing your order…",
  paying: "Taking payment…",
};
const FAILED = {
  not_held: "Your hold ran out. Nothing was charged.",
  declined: "The card was declined, and the seats are on sale again. Nothing was charged.",
  refunding: "The order did not go through. Any charge will be paid back.",
  refunded: "The order did not go through. Any charge has been paid back.",
};

export function unfinishedOrder(): Order | undefined {
  return JSON.parse(sessionStorage.getItem(MEMORY) ?? "null") ?? undefined;
}

export async function checkOut({ id, seats, card }: Order): Promise<void> {
  say("notice", UNDER_WAY.reserving);
  // A minted id puts the order in the buyer's own site.
  id ??= `${buyer}~${await untilAnswered(() => roost.mintId())}`;
  sessionStorage.setItem(MEMORY, JSON.stringify({ id, seats, card }));

  const order = roost.object("order", id);
  const start = await untilAnswered(() => order.attempt("start", { hall: sale, seats, card }));
  if (!start.ok && start.code !== "started") throw new Error(start.detail);
  for await (const { stage } of resultsOf((options) => order.watch("status", {}, options))) {
    if (!stage) continue;
    say("notice", describe(stage, seats));
    if (!(stage in UNDER_WAY)) break;
  }
  sessionStorage.removeItem(MEMORY);
}

function describe(stage: Stage, seats: number[]): string {
  if (stage === "sold") return `They’re yours: ${seatNames(seats)}. Enjoy the show!`;
  return { ...UNDER_WAY, ...FAILED }[stage];
}
