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
}

class Hall {
  static #opened = 0;
  #sold = new Set<string>();
  #rows = { a: [0, 0] };
  #scratch: number[] = [];

  buy = write({}, () => this.#sold.add("A1").size);
  hold = write({}, () => this.#rows.a.fill(1));
  open = write({}, () => ++Hall.#opened);
  count = write({}, () => {
    this.#scratch.push(this.#rows.a.length);
    return this.#scratch.pop();
  });
}

export default app({ classes: { desk: Desk, hall: Hall } });
