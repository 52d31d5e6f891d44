// The law of the sandbox's boundary: a value that code is given, and hands back, has not changed.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Generator, literal } from "./generated.js";
import { objectOf, objectsOf } from "./support.js";

const KEEPER = `
  const keeper = (type, initial) => class Keeper {
    cell = r.cell(type, initial);
    rows = r.table(t.int(), type);
    items = r.list(type);
    put = r.write({ args: { value: type } }, ({ value }) => this.cell.set(value));
    rewrite = r.write({}, () => {
      this.cell.set(this.cell.get());
      this.rows.set(0, this.cell.update((value) => value));
      for (const [key, value] of this.rows) this.rows.set(key, value);
      this.items.push(this.rows.get(0));
    });
    stored = r.read({ returns: t.array(type) }, () =>
      [this.cell.get(), this.rows.get(0), this.items.page(-1).entries[0].value]);
    echo = r.write({ args: { value: type }, returns: type }, ({ value }) => value);
    heard = r.callback({ args: { value: type }, outcome: type, returns: t.array(type) },
      ({ value, outcome }) => [value, outcome.value]);
    relay = r.write({ args: { value: type }, returns: t.array(type) }, (args, turn) =>
      turn.ask(Keeper, "other", this.heard, args).echo({ value: args.value }));
  };`;

for (let seed = 1; seed <= 8; seed++) {
  test(`cells, rows, arguments and replies hand back what they were given, with seed ${seed}`, async () => {
    const generator = new Generator(seed);
    const types = Array.from({ length: 25 }, () => generator.type(3));
    const classes = types.map((it, nth) => `c${nth}: keeper(${it.code}, ${literal(it.value())})`);
    const open = await objectsOf(`${KEEPER} export default r.app({ classes: { ${classes} } });`);
    for (const [nth, type] of types.entries()) {
      const call = open(`c${nth}`);
      for (let round = 0; round < 6; round++) {
        const value = type.value();
        await call("put", { value });
        await call("rewrite");
        const [stored, relayed] = [await call("stored"), await call("relay", { value })];
        assert.deepEqual(
          { type: type.code, stored, relayed, echoed: await call("echo", { value }) },
          {
            type: type.code,
            stored: [value, value, value],
            relayed: [value, value],
            echoed: value,
          },
        );
      }
    }
  });
}

test("a sale keeps the free seats of a record, which begin as undefined or as null", async () => {
  const call = await objectOf(`
    seats = r.cell(t.record(t.optional(t.string())), { A1: null, A2: null, A3: undefined });
    sell = r.write({ returns: t.record(t.optional(t.string())) }, () => {
      this.seats.set({ ...this.seats.get(), A1: "ann" });
      return this.seats.get();
    });`);
  assert.deepEqual(await call("sell"), { A1: "ann", A2: null, A3: null });
});

test("a default fills a gap, and undefined is a gap only where it is no value", async () => {
  const call = await objectOf(`
    rules = r.read({ returns: t.array(t.object({
      limit: t.withDefault(t.optional(t.int()), 4),
      fee: t.withDefault(t.int(), 250),
    })) }, () => [{}, { limit: undefined, fee: undefined }]);`);
  assert.deepEqual(await call("rules"), [
    { limit: 4, fee: 250 },
    { limit: null, fee: 250 },
  ]);
});

test("a name is not taken for its misencoded form", async () => {
  const call = await objectOf(`
    entries = r.read({ args: { cents: t.record(t.int()) } }, ({ cents }) => Object.entries(cents));`);
  const cents = { "JosÃ©": 1, José: 50_000 };
  assert.deepEqual(await call("entries", { cents }), Object.entries(cents));
});

test("an update that returns nothing fails its turn, and null clears the cell", async () => {
  const call = await objectOf(`
    order = r.cell(t.optional(t.object({ paid: t.boolean() })), undefined);
    place = r.write({}, () => this.order.set({ paid: false }));
    pay = r.write({}, () => this.order.update((order) => { if (order) order.paid = true; }));
    clear = r.write({}, () => this.order.update(() => null));
    show = r.read({}, () => this.order.get());`);
  await call("place");
  await assert.rejects(call("pay"), /`update` got nothing back/);
  assert.deepEqual(await call("show"), { paid: false });
  await call("clear");
  assert.equal(await call("show"), null);
});

test("a value with `toJSON` is what that gives, unless its type lists members", async () => {
  const open = await objectsOf(`
    class Money { #cents = 250; get cents() { return this.#cents; } toJSON() { return "2.50"; } }
    class Till {
      any = r.read({}, () => ({ prices: [new Money()] }));
      typed = r.read({ returns: t.object({ cents: t.int() }) }, () => new Money());
    }
    export default r.app({ classes: { till: Till } });`);
  assert.deepEqual(await open("till")("any"), { prices: ["2.50"] });
  assert.deepEqual(await open("till")("typed"), { cents: 250 });
});

test("a result with no `returns` keeps the nulls that it was given, and drops any other undefined", async () => {
  const call = await objectOf(`
    seats = r.cell(t.record(t.optional(t.string())), { A1: "ann", A2: null });
    rules = r.cell(t.object({ limit: t.withDefault(t.optional(t.int()), 4) }), { limit: null });
    show = r.read({}, () => ({ seats: { ...this.seats.get() }, rules: this.rules.get(), note: undefined }));
    blank = r.read({}, () => ({ A2: undefined }));`);
  assert.deepEqual(await call("show"), { seats: { A1: "ann", A2: null }, rules: { limit: null } });
  assert.deepEqual(await call("blank"), {});
});
