// The hall's latest word on its seats, and on which are this buyer's. The page believes nothing else.

import { type Answer, RoostError } from "roost-client";
import type { BuyersView, OwnSeat } from "./api.js";
import { type Look, SEAT_COUNT } from "./hall.js";
import type { Order } from "./memory.js";
import { assembleView } from "./older-hall.js";
import { sleep, warnBy } from "./page.js";
import type { Visit } from "./visit.js";

export type Hold = Extract<OwnSeat, { state: "held" }>;

const OTHERS_LOOKS: Record<string, Look> = { ".": "free", h: "held", s: "sold" };
const WHOLE_HALL = { limit: SEAT_COUNT };
const PAUSE_MS = 1_000;

export class View {
  readonly #visit: Visit;
  readonly #onChange: (ended: Hold[]) => void;
  #version = -1;
  #own: OwnSeat[] = [];
  /** Empty until the hall has answered. */
  chart = "";

  /** `onChange` gets the holds that have just ended with no order. */
  constructor(visit: Visit, onChange: (ended: Hold[]) => void) {
    this.#visit = visit;
    this.#onChange = onChange;
  }

  get holds(): Hold[] {
    return this.#own.filter((own) => own.state === "held");
  }

  /** An order that has locked some of the buyer's seats, whichever tab or site began it. */
  get payingOrder(): Order | undefined {
    const paying = this.#own.filter((own) => own.state === "paying");
    const id = paying[0]?.checkout;
    if (id === undefined) return undefined;
    return { id, seats: paying.filter(({ checkout }) => checkout === id).map(({ seat }) => seat) };
  }

  seats(...states: OwnSeat["state"][]): number[] {
    return this.#own.filter(({ state }) => states.includes(state)).map(({ seat }) => seat);
  }

  stateOf(seat: number): OwnSeat["state"] | undefined {
    return this.#own.find((own) => own.seat === seat)?.state;
  }

  look(seat: number): Look {
    const state = this.stateOf(seat);
    if (state) return state === "sold" ? "bought" : "mine";
    return OTHERS_LOOKS[this.chart.charAt(seat)] ?? "unknown";
  }

  async watch(): Promise<void> {
    const options = warnBy("stale-seats");
    if (this.#visit.terms.has_view) {
      for await (const answer of this.#hall.watch("view", this.#args, options)) this.#take(answer);
    } else {
      for await (const _ of this.#hall.watch("chart", WHOLE_HALL, options)) await this.refresh();
    }
  }

  /** Catches up with every finished write, which a watch may be behind. It outlasts any outage. */
  async refresh(): Promise<void> {
    for (;;) {
      try {
        return this.#take(await this.#read());
      } catch (error) {
        if (!(error instanceof RoostError && error.retryable)) throw error;
      }
      await sleep(PAUSE_MS);
    }
  }

  async #read(): Promise<Answer<BuyersView>> {
    if (this.#visit.terms.has_view) return this.#hall.read("view", this.#args);
    return assembleView(this.#visit, await this.#hall.read("chart", WHOLE_HALL));
  }

  get #hall() {
    return this.#visit.roost.object("seatmap", this.#visit.sale);
  }

  get #args() {
    return { buyer: this.#visit.buyer, ...WHOLE_HALL };
  }

  #take({ result, version }: Answer<BuyersView>): void {
    if (version < this.#version) return;
    const before = this.holds;
    [this.#version, this.#own, this.chart] = [version, result.own, result.chart];
    this.#onChange(before.filter(({ seat }) => !this.stateOf(seat)));
  }
}
