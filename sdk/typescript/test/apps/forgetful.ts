// Mistakes that the SDK of 0.3.0 let through, beside right code that looks like them.

import { app, cell, read, t, write } from "roost-sdk";

class Desk {
  order = cell(t.optional(t.object({ seats: t.int() })), undefined);

  place = write({}, () => this.order.set({ seats: 1 }));
  seats = read({}, () => this.order.get()?.seats ?? 0);
  resize = write({ args: { seats: t.int() } }, ({ seats }) => {
    this.order.update((order) => {
      if (order) order.seats = seats;
    });
  });
  grow = write({}, () => {
    this.order.update((order) => {
      if (!order) return undefined;
      order.seats += 1;
    });
  });
  cancel = write({}, () => {
    this.order.update(() => undefined);
  });
  shrink = write({}, () => {
    this.order.update((order) => {
      if (order) order.seats -= 1;
      return order?.seats ? order : undefined;
    });
  });
  release = write({}, () => {
    this.order.update((order) => {
      switch (order?.seats) {
        case undefined:
          throw new Error("there is no order");
        default:
          return order && order.seats > 1 ? { seats: order.seats - 1 } : undefined;
      }
    });
  });
  drop = write({}, () => {
    this.order.update((order) => {
      if (!order || order.seats === 1) return;
      return { seats: order.seats - 1 };
    });
  });
  pick = write({}, () => {
    this.order.update((order) => [order].find((it) => it?.seats !== 1));
  });
}

class Hall {
  static #opened = 0;
  static visits = 0;
  #sold = new Set<string>();
  #rows = { a: [0, 0] };
  #scratch: number[] = [];
  #buyers: Record<string, string> = {};

  buy = write({}, () => this.#sold.add("A1").size);
  hold = write({}, () => this.#rows.a.fill(1));
  name = write({}, () => Object.assign(this.#buyers, { A1: "Ann" }));
  visit = write({}, () => ++Hall.visits);
  open = write({}, () => ++Hall.#opened);
  count = write({}, () => {
    this.#scratch.push(this.#rows.a.length);
    return this.#scratch.pop();
  });
}

let hasLoaded = false;

function refuseAfterLoading(prices: object): string[] {
  if (hasLoaded) throw new Error("a constant was walked");
  return Object.keys(prices);
}

class Till {
  #prices = new Proxy<{ stalls: number }>({ stalls: 40 }, { ownKeys: refuseAfterLoading });

  price = write({}, () => {
    hasLoaded = true;
    return this.#prices.stalls;
  });
}

export default app({ classes: { desk: Desk, hall: Hall, till: Till } });
