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
    if (stage === "not_held") await explainLostHold(seats);
    else say("notice", describe(stage, seats));
    if (!(stage in UNDER_WAY)) break;
  }
  sessionStorage.removeItem(MEMORY);
}

/** The hold may have ended because the buyer has ordered the seats in another tab. */
async function explainLostHold(seats: number[]): Promise<void> {
  const hall = roost.object("hall", sale);
  // A watch is never behind what its client has read, so it then shows what the order met.
  await untilAnswered(() => hall.read("mine", { buyer }));
  let wasOrdered = false;
  for await (const mine of resultsOf((options) => hall.watch("mine", { buyer }, options))) {
    const own = mine.seats.filter(({ seat }) => seats.includes(seat));
    if (own.some(({ state }) => state === "reserved")) {
      wasOrdered = true;
      say("notice", "Another order of yours is taking payment…");
      continue;
    }
    const bought = own.filter(({ state }) => state === "sold").map(({ seat }) => seat);
    const failure = wasOrdered ? "Your other order did not go through." : "Your hold has ended.";
    const news =
      bought.length > 0 ? `They’re yours, by another order: ${seatNames(bought)}.` : failure;
    return say("notice", `${news} This order was not charged.`);
  }
}

function describe(stage: Exclude<Stage, "not_held">, seats: number[]): string {
  if (stage === "sold") return `They’re yours: ${seatNames(seats)}. Enjoy the show!`;
  return { ...UNDER_WAY, ...FAILED }[stage];
}
