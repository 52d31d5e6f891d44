// The live seat map, the buyer's seats and the buy button.

import { RoostError } from "roost-client";
import { browsersBuyers, shortName } from "./buyer.js";
import { drawHall, type Look, seatName, seatNames } from "./hall.js";
import { create, dollars, element, say } from "./page.js";
import { follow, newOrder, purchase } from "./purchase.js";
import { type Hold, View } from "./view.js";
import { timed, type Visit } from "./visit.js";

const HOLD_MS = 120_000;
/** How far the page's idea of the cluster's time may be behind. */
const CLOCK_SLACK_MS = 2_000;
const TOO_EARLY = "Hang on: it is not your turn yet.";
const NO_ANSWER = "Something went wrong: the shop did not answer.";

export class Seating {
  readonly #visit: Visit;
  readonly #view: View;
  readonly #paint = drawHall((seat) => this.#pick(seat));
  /** How each seat looked as its call was sent. The same call again would be refused, by the first. */
  readonly #pending = new Map<number, Look>();
  /** The seats whose holds have run out since the buyer last did anything. */
  #lapsed: number[] = [];
  /** It is followed once, though its locks may outlast its last stage. */
  #followedOrder: string | undefined;
  #admitted = false;
  #buying = false;

  constructor(visit: Visit) {
    this.#visit = visit;
    this.#view = new View(visit, (ended) => this.#onChange(ended));
    say("price", dollars(visit.terms.seat_price_cents));
    element("buy").onclick = () => this.#whileBuying(() => this.#buy());
    setInterval(() => this.#render(), 1000);
    this.#render();
  }

  admit(): void {
    this.#admitted = true;
    if (element("notice").textContent === TOO_EARLY) say("notice", "");
  }

  watch(): Promise<void> {
    return this.#view.watch();
  }

  /** Goes on with the order that was under way when the page was reloaded, if any. */
  async resumePurchase(): Promise<void> {
    if (this.#visit.memory.order) await this.#whileBuying(() => this.#buy());
  }

  async #pick(seat: number): Promise<void> {
    const { roost, sale, buyer } = this.#visit;
    const [name, look] = [seatName(seat), this.#view.look(seat)];
    if (this.#buying || this.#pending.has(seat) || look === "unknown") return;
    this.#lapsed = [];
    if (look === "bought") return say("notice", `${name} is yours already.`);
    if (!this.#admitted) return say("notice", TOO_EARLY);
    say("notice", "");
    const [hall, choice] = [roost.object("seatmap", sale), { buyer, seats: [seat] }];
    this.#pending.set(seat, look);
    try {
      if (look === "mine") await timed(hall.call("release", choice));
      else await timed(hall.call("hold", { ...choice, ttl_ms: HOLD_MS }));
      await this.#view.refresh();
    } catch (error) {
      if (!(error instanceof RoostError && error.refused)) return await this.#outlast(error);
      await this.#view.refresh();
      if (error.code === "not_held") return;
      if (error.code !== "taken") say("notice", `Sorry: ${error.detail}.`);
      // The buyer may have taken it themselves, in another tab.
      else if (!this.#view.stateOf(seat)) say("notice", await this.#whoHas(seat));
    } finally {
      if (this.#pending.get(seat) === look) this.#pending.delete(seat);
    }
  }

  async #whoHas(seat: number): Promise<string> {
    const { roost, sale } = this.#visit;
    const asked = roost.object("seatmap", sale).read("seat", { seat });
    const holder = await asked.then(
      ({ result }) => result.buyer,
      () => null,
    );
    return holder !== null && browsersBuyers().includes(holder)
      ? `${seatName(seat)} belongs to ${shortName(holder)}, another buyer of this browser.`
      : `${seatName(seat)} is taken.`;
  }

  /** Tells of an outage for as long as it lasts. Any other error is thrown again. */
  async #outlast(error: unknown): Promise<void> {
    if (!(error instanceof RoostError && error.retryable)) throw error;
    say("notice", NO_ANSWER);
    await this.#view.refresh();
    if (element("notice").textContent !== NO_ANSWER) return;
    say("notice", "Something went wrong, but the shop is back, and your seats are as shown.");
  }

  async #buy(): Promise<void> {
    const { memory } = this.#visit;
    say("notice", "Placing your order…");
    const order = memory.order ?? (await newOrder(this.#visit, this.#view.holds));
    // Another tab may have made its order while this one waited for an id.
    await purchase(this.#visit, this.#view, memory.order ?? order);
  }

  async #whileBuying(work: () => Promise<void>): Promise<void> {
    [this.#buying, this.#lapsed] = [true, []];
    this.#render();
    try {
      await work();
    } catch (error) {
      await this.#outlast(error);
    } finally {
      this.#buying = false;
      this.#onChange([]);
    }
  }

  #onChange(ended: Hold[]): void {
    this.#tellOf(ended);
    for (const [seat, look] of this.#pending) {
      if (look !== this.#view.look(seat)) this.#pending.delete(seat);
    }
    this.#render();
    const order = this.#view.payingOrder;
    if (this.#buying || order?.id === this.#followedOrder) return;
    this.#followedOrder = order?.id;
    if (order) void this.#whileBuying(() => follow(this.#visit, this.#view, order));
  }

  /** An order tells of its own seats. */
  #tellOf(ended: Hold[]): void {
    if (this.#buying || ended.length === 0) return;
    const seats = ended.map(({ seat }) => seat);
    if (seats.every((seat) => this.#pending.has(seat))) {
      say("notice", `You have put back ${seatNames(seats)}.`);
    } else if (ended.every(({ until }) => until <= this.#visit.now() + CLOCK_SLACK_MS)) {
      this.#lapsed = [...this.#lapsed.filter((seat) => !this.#view.stateOf(seat)), ...seats];
      say("notice", `Your hold on ${seatNames(this.#lapsed)} has run out.`);
    } else {
      say("notice", `You no longer hold ${seatNames(seats)}.`);
    }
  }

  #render(): void {
    const view = this.#view;
    this.#paint((seat) => view.look(seat));
    for (const [id, letter] of Object.entries({ free: ".", held: "h", sold: "s" })) {
      say(id, view.chart === "" ? "–" : view.chart.split(letter).length - 1);
    }
    say("availability", availability(view.chart));
    const tickets = [...view.seats("sold"), ...view.seats("paying", "held")];
    element("basket").replaceChildren(
      ...tickets.map((seat) => create("li", view.look(seat), seatName(seat))),
    );
    const { order } = this.#visit.memory;
    const wanted = (view.payingOrder ?? order)?.seats ?? view.seats("held");
    const total = dollars(wanted.length * this.#visit.terms.seat_price_cents);
    // An order that an error has stopped comes first, and must not pass for one of the held seats.
    if (order && !this.#buying) say("buy", `Go on with your order for ${seatNames(order.seats)}`);
    else say("buy", wanted.length > 0 ? `Buy ${wanted.length} for ${total}` : "Choose a seat");
    element<HTMLButtonElement>("buy").disabled = this.#buying || wanted.length === 0;
    const left = Math.min(...view.holds.map(({ until }) => until)) - this.#visit.now();
    say("countdown", Number.isFinite(left) ? `held for ${clock(left)}` : "");
  }
}

function availability(chart: string): string {
  if (chart === "") return "Tickets";
  if (chart.includes(".")) return "On sale now";
  return chart.includes("h") ? "No seat is free just now" : "Sold out";
}

function clock(ms: number): string {
  const seconds = Math.max(0, Math.floor(ms / 1000));
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
