// The seat map and the till. They show only what the hall has said.

import type { Mine } from "./api.js";
import { checkOut, type Order, unfinishedOrder } from "./checkout.js";
import { buyer, isOutage, resultsOf, roost, sale } from "./connection.js";
import { element, say } from "./document.js";
import { waitForTurn } from "./queue.js";
import { SEATS, seatName, seatNames } from "./seats.js";

const HOLD_MS = 2 * 60_000;
const OTHERS_SEATS: Record<string, string> = { ".": "free", h: "held", s: "sold" };

const hall = roost.object("hall", sale);
const buy = element<HTMLButtonElement>("buy");
const buttons = Array.from({ length: SEATS }, (_, seat) =>
  Object.assign(document.createElement("button"), { onclick: () => pick(seat) }),
);

let chart = "";
let mine: Mine = { may_hold: false, price_cents: 0, seats: [] };
let isOrdering = false;

function ownSeats(state: "held" | "reserved" | "sold"): number[] {
  return mine.seats.filter((own) => own.state === state).map((own) => own.seat);
}

function lookOf(seat: number): string {
  const own = mine.seats.find((own) => own.seat === seat);
  if (own) return own.state === "sold" ? "bought" : "mine";
  return OTHERS_SEATS[chart.charAt(seat)] ?? "unknown";
}

function render(): void {
  const order = unfinishedOrder();
  for (const [seat, button] of buttons.entries()) {
    const look = lookOf(seat);
    button.className = look;
    button.textContent = seatName(seat);
    button.ariaLabel = `${seatName(seat)}, ${look}`;
    button.disabled = !mine.may_hold || isOrdering || !["free", "mine"].includes(look);
  }
  if (mine.may_hold) say("place", "You’re in. Seats that you pick are held for two minutes.");

  const [held, bought] = [ownSeats("held"), ownSeats("sold")];
  say("tickets", bought.length > 0 ? `Your tickets: ${seatNames(bought)}` : "");
  const dollars = ((held.length * mine.price_cents) / 100).toFixed(2);
  if (isOrdering) say("buy", "Ordering…");
  else if (order) say("buy", `Go on with your order for ${seatNames(order.seats)}`);
  else say("buy", held.length > 0 ? `Buy ${held.length} for $${dollars}` : "Choose a seat");
  buy.disabled = isOrdering || (!order && held.length === 0);
}

async function pick(seat: number): Promise<void> {
  const choice = { buyer, seats: [seat] };
  say("notice", "");
  try {
    const answer = await (lookOf(seat) === "mine"
      ? hall.attempt("release", choice)
      : hall.attempt("hold", { ...choice, ttl_ms: HOLD_MS }));
    if (!answer.ok) say("notice", `${seatName(seat)}: ${answer.detail}.`);
  } catch (error) {
    if (!isOutage(error)) throw error;
    say("notice", `The shop did not answer about ${seatName(seat)}.`);
  }
}

async function place(order: Order): Promise<void> {
  isOrdering = true;
  render();
  try {
    await checkOut(order);
  } finally {
    isOrdering = false;
    render();
  }
}

async function watchChart(): Promise<void> {
  const section = { first: 0, count: SEATS };
  for await (chart of resultsOf((options) => hall.watch("chart", section, options))) render();
}

async function watchOwnSeats(): Promise<void> {
  for await (mine of resultsOf((options) => hall.watch("mine", { buyer }, options))) render();
}

addEventListener("unhandledrejection", ({ reason }) => {
  say("notice", `Something went wrong: ${reason.message}`);
});
buy.onclick = () =>
  place(
    unfinishedOrder() ?? {
      seats: ownSeats("held"),
      card: element<HTMLSelectElement>("card").value,
    },
  );
element("seats").append(...buttons);
render();

const unfinished = unfinishedOrder();
if (unfinished) void place(unfinished);
void watchChart();
// A hall runs `mine` once for each buyer who watches it, so those in line do not.
void waitForTurn().then(watchOwnSeats);
