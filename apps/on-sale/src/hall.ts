// The seats of one show. A seat is free, held for a while, reserved by an order that is paying, or sold.
//
// Only a hold lapses. Reserved seats wait for their order's word, so nobody pays for a seat that has
// gone to someone else. A refusal undoes its whole call, so a call gets all of its seats or none.

import { cell, Refusal, read, type Turn, t, table, write } from "roost-sdk";
import { buyer, seat, seats } from "./types.js";

const LONGEST_HOLD_MS = 10 * 60_000;
const LARGEST_CHART = 2_000;

const terms = {
  seats: t.int({ min: 1 }),
  price_cents: t.withDefault(t.int({ min: 1 }), 4500),
  /** The most seats that one buyer may have. */
  per_buyer: t.optional(t.int({ min: 1 })),
  /** Whether buyers must come through the waiting room. */
  has_room: t.withDefault(t.boolean(), false),
};
const state = t.enum("held", "reserved", "sold");
const ownSeats = { args: { buyer, seats }, allow: { user: "buyer" } } as const;
const ordersSeats = { args: { order: t.string(), buyer, seats }, allow: "internal" } as const;

export class Hall {
  terms = cell(t.optional(t.object(terms)), undefined);
  totals = cell(t.object({ taken: t.int(), sold: t.int() }), { taken: 0, sold: 0 });
  /** A seat with no claim is free. */
  claims = table(t.int(), t.object({ state, buyer: t.string(), order: t.optional(t.string()) }));
  seatsByBuyer = table(t.string(), t.array(t.int()));
  /** Those whom the waiting room has let in. */
  guests = table(t.string(), t.boolean());

  create = write({ args: terms }, (terms) => {
    if (this.terms.get()) throw new Refusal("exists");
    this.terms.set(terms);
  });

  welcome = write({ args: { buyer }, allow: "internal" }, ({ buyer }) =>
    this.guests.set(buyer, true),
  );

  hold = write(
    { ...ownSeats, args: { buyer, seats, ttl_ms: t.int({ min: 1, max: LONGEST_HOLD_MS }) } },
    ({ buyer, seats, ttl_ms }, turn): void => {
      const { per_buyer = Infinity, has_room } = this.termsFor(seats);
      if (has_room && !this.guests.has(buyer)) {
        throw new Refusal("not_admitted", "it is not your turn yet");
      }
      for (const seat of seats) {
        const owner = this.claims.get(seat)?.buyer;
        if (owner === buyer) throw new Refusal("taken", "you have that seat already");
        if (owner !== undefined) throw new Refusal("taken", "that seat is taken");
        this.claims.set(seat, { state: "held", buyer });
        turn.setTimer(`hold ${seat}`, Date.now() + ttl_ms, this.lapse, { buyer, seat });
      }
      const own = [...this.seatsOf(buyer), ...seats];
      if (own.length > per_buyer) {
        throw new Refusal("too_many", `a buyer may have ${per_buyer} seats`);
      }
      this.seatsByBuyer.set(buyer, own);
      this.count({ taken: seats.length });
    },
  );

  lapse = write({ args: { buyer, seat }, allow: "internal" }, ({ buyer, seat }) =>
    this.free(buyer, [seat]),
  );

  release = write(ownSeats, ({ buyer, seats }, turn) => {
    this.endHolds(buyer, seats, turn);
    this.free(buyer, seats);
  });

  /** The box office's way to sell, with no card. Only servers may call it. */
  buy = write({ args: { buyer, seats } }, ({ buyer, seats }, turn) => {
    this.endHolds(buyer, seats, turn);
    this.sell(buyer, seats);
  });

  /** Keeps held seats for an order until it confirms or cancels, and gives their price in cents. */
  reserve = write({ ...ordersSeats, returns: t.int() }, ({ order, buyer, seats }, turn) => {
    this.endHolds(buyer, seats, turn);
    for (const seat of seats) this.claims.set(seat, { state: "reserved", buyer, order });
    return seats.length * this.termsFor(seats).price_cents;
  });

  confirm = write(ordersSeats, ({ order, buyer, seats }) => {
    if (!this.isReserved(order, seats)) throw new Refusal("not_reserved");
    this.sell(buyer, seats, order);
  });

  cancel = write(ordersSeats, ({ order, buyer, seats }) => {
    if (this.isReserved(order, seats)) this.free(buyer, seats);
  });

  /** Held seats include the reserved ones. */
  counts = read({ allow: "anyone" }, () => {
    const { taken, sold } = this.totals.get();
    return { free: (this.terms.get()?.seats ?? 0) - taken, held: taken - sold, sold };
  });

  /** It names the buyer, so only servers may call it. */
  seat = read({ args: { seat } }, ({ seat }) => {
    this.termsFor([seat]);
    const claim = this.claims.get(seat);
    if (!claim) return { state: "free", buyer: null };
    return { state: claim.state === "sold" ? "sold" : "held", buyer: claim.buyer };
  });

  /** A letter for each seat of a section: `.` is free, `h` held and `s` sold. It needs no sign-in. */
  chart = read(
    { args: { first: seat, count: t.int({ min: 1, max: LARGEST_CHART }) }, allow: "anyone" },
    ({ first, count }) => {
      const end = Math.min(first + count, this.termsFor([first]).seats);
      const letters = new Array<string>(end - first).fill(".");
      for (const [seat, { state }] of this.claims.range({ from: first, before: end })) {
        letters[seat - first] = state === "sold" ? "s" : "h";
      }
      return letters.join("");
    },
  );

  mine = read({ args: { buyer }, allow: { user: "buyer" } }, ({ buyer }) => {
    const { has_room, price_cents } = this.termsFor([]);
    return {
      may_hold: !has_room || this.guests.has(buyer),
      price_cents,
      seats: this.seatsOf(buyer).map((seat) => ({ seat, state: this.claims.get(seat)?.state })),
    };
  });

  termsFor(seats: number[]) {
    const terms = this.terms.get();
    if (!terms || seats.some((seat) => seat >= terms.seats)) throw new Refusal("no_such_seat");
    return terms;
  }

  seatsOf(buyer: string): number[] {
    return this.seatsByBuyer.get(buyer) ?? [];
  }

  isReserved(order: string, seats: number[]): boolean {
    return seats.every((seat) => {
      const claim = this.claims.get(seat);
      return claim?.state === "reserved" && claim.order === order;
    });
  }

  endHolds(buyer: string, seats: number[], turn: Turn): void {
    if (new Set(seats).size < seats.length) throw new Refusal("repeated_seat");
    for (const seat of seats) {
      const claim = this.claims.get(seat);
      if (claim?.buyer !== buyer) throw new Refusal("not_held", "you do not hold that seat");
      if (claim.state !== "held") throw new Refusal("not_held", "you have ordered that seat");
      turn.cancelTimer(`hold ${seat}`);
    }
  }

  sell(buyer: string, seats: number[], order?: string): void {
    for (const seat of seats) this.claims.set(seat, { state: "sold", buyer, order });
    this.count({ sold: seats.length });
  }

  free(buyer: string, seats: number[]): void {
    for (const seat of seats) this.claims.delete(seat);
    const left = this.seatsOf(buyer).filter((seat) => !seats.includes(seat));
    if (left.length > 0) this.seatsByBuyer.set(buyer, left);
    else this.seatsByBuyer.delete(buyer);
    this.count({ taken: -seats.length });
  }

  count({ taken = 0, sold = 0 }): void {
    this.totals.update((totals) => ({ taken: totals.taken + taken, sold: totals.sold + sold }));
  }
}
