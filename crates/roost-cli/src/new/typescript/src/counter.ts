import { cell, read, t, write } from "roost-sdk";

/** A number that only goes up. */
export class Counter {
  count = cell(t.int(), 0);

  /** Adds one, and returns the new count. */
  increment = write({ returns: t.int() }, () => this.count.update((count) => count + 1));

  get = read({ returns: t.int() }, () => this.count.get());
}
