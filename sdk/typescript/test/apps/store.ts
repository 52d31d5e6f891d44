// Every kind of field and type.

import { app, cell, list, type Range, Refusal, read, t, table, write } from "roost-sdk";

const everything = t.object({
  flag: t.boolean(),
  count: t.int({ width: "u8" }),
  price: t.number({ min: 0 }),
  name: t.string({ max: 3 }),
  tier: t.enum("gold", "plain"),
  note: t.optional(t.string()),
  limit: t.withDefault(t.int(), 4),
  tags: t.array(t.string(), { max: 2 }),
  place: t.tuple(t.string(), t.int()),
  extras: t.record(t.int()),
  state: t.union("kind", { free: {}, held: { until: t.int() } }),
  anything: t.json(),
});

const cycle: unknown[] = [];
cycle.push(cycle);

const misfits = {
  nan: () => ({ total: [0 / 0] }),
  map: () => new Map(),
  date: () => ({ at: new Date() }),
  bigint: () => 1n,
  function: () => () => 1,
  cycle: () => cycle,
  surrogate: () => "🎫".slice(0, 1),
};
export type Misfit = keyof typeof misfits;

const key = t.tuple(t.string(), t.int());

export class Store {
  value = cell(t.optional(everything), undefined);
  anything = cell(t.json(), null);
  settings = cell(t.object({ limit: t.int() }), { limit: 1 });
  seats = table(key, t.int());
  bytes = table(t.int({ width: "u8" }), t.boolean());
  log = list(t.string());

  put = write({ args: { value: everything } }, ({ value }) => this.value.set(value));
  get = read({ returns: t.optional(everything) }, () => this.value.get());
  members = read({}, () => Object.keys(this.value.get() ?? {}));

  put_misfit = write({ args: { name: t.string() } }, ({ name }) => {
    try {
      this.anything.set(misfits[name as Misfit]() as never);
    } catch {
      this.log.push("caught");
    }
  });
  return_misfit = write({ args: { name: t.string() } }, ({ name }) => {
    this.log.push("returned");
    return misfits[name as Misfit]();
  });

  raise = write({ args: { by: t.int() } }, ({ by }) => {
    this.settings.get().limit = 99;
    return this.settings.update(({ limit }) => ({ limit: limit + by })).limit;
  });
  reset = write({}, () => [this.settings.take().limit, this.settings.get().limit]);

  fill = write({ args: { keys: t.array(key) } }, ({ keys }) => {
    for (const at of keys) this.seats.set(at, at[1]);
    for (const byte of [0, 254, 255]) this.bytes.set(byte, true);
  });
  keys = read({ args: { range: t.json() } }, ({ range }) =>
    this.seats
      .range(range as Range<[string]>)
      .map(([at]) => at.join(""))
      .toArray(),
  );
  byte_keys = read({ args: { range: t.json() } }, ({ range }) =>
    Array.from(this.bytes.range(range as Range<number>), ([at]) => at),
  );
  drain = write({}, () => {
    this.seats.set(["new", 0], 0);
    const drained = [];
    for (const [at] of this.seats) {
      this.seats.delete(at);
      drained.push(at.join(""));
    }
    return drained;
  });

  append = write({ args: { lines: t.array(t.string()) }, refusals: ["empty"] }, ({ lines }) =>
    lines.map((line) => {
      if (line === "") throw new Refusal("empty");
      if (line === "?") throw new Refusal("unlisted");
      return this.log.push(line);
    }),
  );
  lines = read(
    { args: { from: t.withDefault(t.int(), 0), reverse: t.optional(t.boolean()) } },
    (range) => [...this.log.range(range)],
  );
  last = read({}, () => this.log.get(this.log.length - 1));
  sneak = read({}, () => this.log.push("from a read"));
}

export default app({ classes: { store: Store } });
