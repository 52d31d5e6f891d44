// The live seat map, the buyer's seats and the buy button.

import { RoostError } from "roost-client";
import { drawHall, type Look, SEAT_COUNT, seatName } from "./hall.js";
import { HOLD_MS, Holds } from "./holds.js";
import { create, dollars, element, say, sleep, warnBy } from "./page.js";
import { cartId, namesOf, newOrder, purchase } from "./purchase.js";
import { timed, type Visit } from "./visit.js";

const CHECK_EVERY_MS = 1_000;
const TOO_EARLY = "Hang on: it is not your turn yet.";

export class Seating {
  readonly #visit: Visit;
  readonly #holds: Holds;
  readonly #paint = drawHall((seat) => this.#pick(seat));
  /** Seats with a call in flight. A second hold would be refused as taken, by the first. */
  readonly #pending = new Set<number>();
  #chart = "";
  #bought: number[] = [];
  #admitted = false;
  #buying = false;

  constructor(visit: Visit) {
    this.#visit = visit;
    this.#holds = new Holds(visit.memory);
    say("price", dollars(visit.terms.seat_price_cents));
    element("buy").onclick = () => this.#buy();
    setInterval(() => this.#render(), 1000);
    this.#checkDoubts();
  }

  admit(): void {
    this.#admitted = true;
    if (element("notice").textContent === TOO_EARLY) say("notice", "");
  }

  async watchChart(): Promise<void> {
    const charts = this.#seatMap.watch("chart", { limit: SEAT_COUNT }, warnBy("stale-seats"));
    for await (const { result } of charts) {
      this.#chart = result;
      this.#render();
    }
  }

  async watchTickets(): Promise<void> {
    const { roost, sale } = this.#visit;
    const cart = roost.object("cart", cartId(this.#visit));
    for await (const { result } of cart.watch("tickets", {}, warnBy("stale-tickets"))) {
      this.#bought = result.filter((order) => order.sale === sale).flatMap(({ seats }) => seats);
      this.#holds.remove(this.#bought);
      this.#render();
    }
  }

  /** Follows the order that was under way when the page was reloaded, if any. */
  async resumePurchase(): Promise<void> {
    if (this.#visit.memory.order) await this.#buy();
  }

  get #seatMap() {
    return this.#visit.roost.object("seatmap", this.#visit.sale);
  }

  async #pick(seat: number): Promise<void> {
    if (this.#buying || this.#pending.has(seat)) return;
    if (!this.#admitted) return say("notice", TOO_EARLY);
    say("notice", "");
    const choice = { buyer: this.#visit.buyer, seats: [seat] };
    this.#pending.add(seat);
    try {
      if (this.#holds.has(seat)) {
        this.#holds.doubt(seat);
        await timed(this.#seatMap.call("release", choice));
        this.#holds.remove([seat]);
      } else {
        await this.#hold(seat);
      }
    } catch (error) {
      if (!(error instanceof RoostError && error.refused)) throw error;
      if (error.code === "not_held") this.#holds.remove([seat]);
      else if (error.code === "taken") say("notice", `${seatName(seat)} is taken.`);
      else say("notice", `Sorry: ${error.detail}.`);
    } finally {
      this.#pending.delete(seat);
    }
    this.#render();
  }

  async #hold(seat: number): Promise<void> {
    const { buyer } = this.#visit;
    const wasDoubted = this.#holds.doubted.includes(seat);
    if (wasDoubted) await this.#check(seat);
    if (this.#holds.has(seat)) return;
    const askedAt = Date.now();
    this.#holds.doubt(seat);
    try {
      await timed(this.#seatMap.call("hold", { buyer, seats: [seat], ttl_ms: HOLD_MS }));
      this.#holds.add(seat, askedAt);
    } catch (error) {
      // An earlier hold of the buyer's own may be what has taken the seat.
      if (error instanceof RoostError && error.refused && !wasDoubted) this.#holds.remove([seat]);
      throw error;
    }
  }

  async #checkDoubts(): Promise<never> {
    for (;;) {
      for (const seat of this.#holds.doubted) {
        // If the hall cannot say, the seat stays in doubt until the next round.
        if (!this.#pending.has(seat)) await this.#check(seat).catch(() => {});
      }
      await sleep(CHECK_EVERY_MS);
    }
  }

  async #check(seat: number): Promise<void> {
    await this.#holds.check(seat, async () => {
      const { result } = await this.#seatMap.read("seat", { seat });
      return result.state === "held" && result.buyer === this.#visit.buyer;
    });
    this.#render();
  }

  async #buy(): Promise<void> {
    this.#buying = true;
    this.#render();
    try {
      const order = this.#visit.memory.order ?? (await newOrder(this.#visit, this.#holds.seats));
      const end = await purchase(this.#visit, order);
      // One lapsed hold fails the order and leaves the others standing.
      if (!(end?.stage === "failed" && end.reason === "not_held")) this.#holds.remove(order.seats);
      // What the order has said of that must stay on the page.
      else this.#holds.takeLapsed();
    } finally {
      this.#buying = false;
      this.#render();
    }
  }

  #look(seat: number): Look {
    if (this.#bought.includes(seat)) return "bought";
    if (this.#holds.has(seat)) return "mine";
    return this.#chart[seat] === "." ? "free" : this.#chart[seat] === "h" ? "held" : "sold";
  }

  /** An order tells of its own seats, which it may keep for longer than their holds. */
  #tellOfLapses(): void {
    if (this.#buying || this.#visit.memory.order) return;
    const lapsed = this.#holds.takeLapsed().map(seatName);
    if (lapsed.length > 0) say("notice", `Your hold on ${lapsed.join(", ")} has run out.`);
  }

  #render(): void {
    this.#tellOfLapses();
    this.#paint((seat) => this.#look(seat));
    for (const [id, letter] of Object.entries({ free: ".", held: "h", sold: "s" })) {
      say(id, this.#chart === "" ? "–" : this.#chart.split(letter).length - 1);
    }
    const held = this.#holds.seats;
    const { order } = this.#visit.memory;
    const wanted = order?.seats ?? held;
    const tickets = [...this.#bought, ...held];
    element("basket").replaceChildren(
      ...tickets.map((seat) => create("li", this.#look(seat), seatName(seat))),
    );
    const total = dollars(wanted.length * this.#visit.terms.seat_price_cents);
    // An order that an error has stopped comes first, and must not pass for one of the held seats.
    if (order && !this.#buying) say("buy", `Go on with your order for ${namesOf(order)}`);
    else say("buy", wanted.length > 0 ? `Buy ${wanted.length} for ${total}` : "Choose a seat");
    element<HTMLButtonElement>("buy").disabled = this.#buying || wanted.length === 0;
    say("countdown", held.length > 0 ? `held for ${clock(this.#holds.msUntilFirstEnds)}` : "");
  }
}

function clock(ms: number): string {
  const seconds = Math.floor(ms / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, "0")}`;
}
