// For generated pairs of types: deploy, write, roll back, read, roll forward, write back. Each step is
// refused or loses nothing.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { App, Method } from "roost-sdk";
import { World } from "roost-sdk/testing";
import { Generator } from "./generated.js";
import { entry } from "./support.js";

const SEEDS = 24;

type Hall = Record<"put" | "get", Method<{ row: number; given?: unknown }, object>>;
type Halls = World<App<{ hall: new () => Hall }>>;

/** The argument by which a client sends a row, and how the method and the client convert it. */
const ARGUMENTS = {
  typed: { type: "row", read: "given", send: (it: object) => it },
  any: { type: "t.json()", read: "given", send: (it: object) => it },
  text: { type: "t.string()", read: "JSON.parse(given)", send: (it: object) => JSON.stringify(it) },
};

type Argument = (typeof ARGUMENTS)[keyof typeof ARGUMENTS];

/** The fields of each release, and how it keeps and finds a row. Only in the first does a row's type show a lack. */
const STORES = {
  typed: () => ({
    fields: "rows = r.table(t.int(), row);",
    keep: "this.rows.set(row, value)",
    find: "this.rows.get(row)",
  }),
  json: () => ({
    fields: "rows = r.table(t.int(), t.json());",
    keep: "this.rows.set(row, value)",
    find: "this.rows.get(row)",
  }),
  ownField: (isNewer: boolean) => ({
    fields: `rows = r.table(t.int(), t.string()); ${isNewer ? "whole = r.table(t.int(), row);" : ""}`,
    keep: "(this.rows.set(row, JSON.stringify(value)), this.whole?.set(row, value))",
    find: "JSON.parse(this.rows.get(row))",
  }),
};

type Store = (isNewer: boolean) => Record<"fields" | "keep" | "find", string>;

const release = (
  code: string,
  { type, read }: Argument,
  { fields, keep, find }: ReturnType<Store>,
) =>
  entry(`
    const row = t.object({ it: ${code} });
    class Hall {
      ${fields}
      put = r.write({ args: { row: t.int(), given: ${type} } }, ({ row, given }) => {
        const value = ${read};
        ${keep};
      });
      get = r.read({ args: { row: t.int() }, returns: row }, ({ row }) => ${find});
    }
    export default r.app({ classes: { hall: Hall } });`);

const unlessItWaits = <T>(call: Promise<T>) =>
  call.catch((failure: Error) => void assert.match(failure.message, /no such/));

/** Returns how many reads the older release served, and how many it refused. */
async function run(argument: Argument, writesBack: boolean, store: Store = STORES.typed) {
  const counts = { served: 0, refused: 0 };
  for (let seed = 0; seed < SEEDS; seed++) {
    const { code, olderCode, value } = new Generator(seed).grown(seed % 4);
    const [older, newer] = [
      release(olderCode, argument, store(false)),
      release(code, argument, store(true)),
    ];
    await using world: Halls = await World.create(older);
    const hall = world.object("hall", "h");
    const put = (row: number, value: object) => hall.put({ row, given: argument.send(value) });
    const rows = [0, 1, 2, 3, 4, 5];

    await world.deploy(newer);
    for (const row of rows) await put(row, { it: value() });
    const written = await Promise.all(rows.map((row) => hall.get({ row })));
    await world.deploy(older);
    const copies = await Promise.all(rows.map((row) => unlessItWaits(hall.get({ row }))));
    for (const copy of copies) counts[copy === undefined ? "refused" : "served"]++;
    const writeBack = async (send: (row: number, copy: object) => Promise<unknown>) => {
      for (const [row, copy] of copies.entries()) {
        if (writesBack && copy !== undefined) await send(row, copy);
      }
    };
    await writeBack((row, copy) => unlessItWaits(put(row, copy)));
    await world.deploy(newer);
    await writeBack(put);
    const found = await Promise.all(rows.map((row) => hall.get({ row })));
    assert.deepEqual(found, written, `seed ${seed}: a member is lost`);
  }
  return counts;
}

test("a client that reads under an older release and writes back loses no member", async () => {
  for (const argument of [ARGUMENTS.typed, ARGUMENTS.any]) {
    const { served, refused } = await run(argument, true);
    assert.ok(served > 0 && refused > 0, `${served} reads were served, and ${refused} refused`);
  }
});

test("an older release serves every read if the member is in no argument", async () => {
  assert.equal((await run(ARGUMENTS.text, false)).refused, 0);
});

// The planted bug: text hides the member from the record of arguments.
test("a read that leaves out a member is caught", async () => {
  await assert.rejects(run(ARGUMENTS.text, true), /a member is lost/);
});

for (const store of ["json", "ownField"] as const) {
  test(`no member is lost from the store "${store}", whose rows show no lack`, async () => {
    for (const argument of [ARGUMENTS.typed, ARGUMENTS.any]) {
      assert.ok((await run(argument, true, STORES[store])).refused > 0);
    }
    await assert.rejects(run(ARGUMENTS.text, true, STORES[store]), /a member is lost/);
  });
}

/** Ways to keep a ticket such that the older release meets no row with a member that its type lacks. */
const UNSEEN_STORES = {
  "a cell of its own": (isNewer: boolean) => `
    cents = r.cell(t.int(), 0);
    ${isNewer ? "mark = r.cell(t.optional(t.boolean()), undefined);" : ""}
    #keep(given) { this.cents.set(given.cents); this.mark?.set(given.scanned); }
    #find() { return { cents: this.cents.get(), scanned: this.mark?.get() }; }`,
  "a row of any JSON": () => `
    row = r.cell(t.json(), null);
    #keep(given) { this.row.set(given); }
    #find() { return this.row.get(); }`,
};

const putOf = (type: string, given = "given") =>
  `put = r.write({ args: { given: ${type} } }, ({ given }) => this.#keep(${given}));`;

/** Each has the method `put`, and makes its argument of a ticket. */
const WAYS_IN = {
  "a ticket": { put: () => putOf("ticket"), wrap: (it: object) => it },
  "any JSON": { put: () => putOf("t.json()"), wrap: (it: object) => it },
  "any JSON inside an object": {
    put: () => putOf("t.object({ it: t.json() })", "given.it"),
    wrap: (it: object) => ({ it }),
  },
  "the argument of a new method": {
    put: (isNewer: boolean) => (isNewer ? putOf("ticket") : ""),
    wrap: (it: object) => it,
  },
};

const answering = (returns: string) => `
  answer = r.callback({ args: {}, outcome: t.json(), returns: ${returns} }, ({ outcome }) => outcome.value);
  get = r.write({ returns: ${returns} }, (_, turn) => turn.ask(Till, "t", this.answer).find({}));`;

/** Each has the method `get`. Where that asks, a client calls it on an object with no data. */
const WAYS_OUT = {
  "a read": { id: "t", get: "get = r.read({ returns: ticket }, () => this.#find());" },
  "a callback that reads": {
    id: "t",
    get: `
      ping = r.write({ allow: "internal" }, () => {});
      answer = r.callback({ args: {}, outcome: t.json(), returns: ticket }, () => this.#find());
      get = r.write({ returns: ticket }, (_, turn) => turn.ask(Till, "other", this.answer).ping({}));`,
  },
  "a callback that is passed the ticket": {
    id: "t",
    get: `
      ping = r.write({ allow: "internal" }, () => {});
      answer = r.callback({ args: { it: t.json() }, outcome: t.json(), returns: ticket }, ({ it }) => it);
      get = r.write({ returns: ticket }, (_, turn) =>
        turn.ask(Till, "other", this.answer, { it: this.#find() }).ping({}));`,
  },
  "an ask of a method that returns a ticket": {
    id: "other",
    get: `find = r.write({ allow: "internal", returns: ticket }, () => this.#find()); ${answering("t.json()")}`,
  },
  "an ask of a method that returns any JSON": {
    id: "other",
    get: `find = r.write({ allow: "internal" }, () => this.#find()); ${answering("ticket")}`,
  },
};

const SCANNED = { cents: 900, scanned: true };

type Till = Record<"put" | "get", Method<{ given?: object }, object>>;

/** Returns what is left of a scanned ticket after a read under the older release and a write-back. */
async function writtenBack(
  store: (isNewer: boolean) => string,
  { put, wrap }: (typeof WAYS_IN)["the argument of a new method"],
  { id, get }: (typeof WAYS_OUT)["a read"],
) {
  const releaseOf = (isNewer: boolean) =>
    entry(`
      const isNewer = ${isNewer};
      const ticket = t.object({ cents: t.int(), ...(isNewer && { scanned: t.optional(t.boolean()) }) });
      class Till { ${store(isNewer)} ${put(isNewer)} ${get} }
      export default r.app({ classes: { till: Till } });`);
  await using world: World<App<{ till: new () => Till }>> = await World.create(releaseOf(true));
  const write = (ticket: object) => world.object("till", "t").put({ given: wrap(ticket) });
  const read = () => world.object("till", id).get({});
  await write(SCANNED);
  assert.deepEqual(await read(), SCANNED);

  await world.deploy(releaseOf(false));
  // An answer that is held up on its way comes once the newer release is back.
  const copy = unlessItWaits(read());
  await world.deploy(releaseOf(true));
  const got = await copy;
  if (got !== undefined) await write(got);
  return await read();
}

for (const [where, store] of Object.entries(UNSEEN_STORES)) {
  for (const [sent, wayIn] of Object.entries(WAYS_IN)) {
    for (const [read, wayOut] of Object.entries(WAYS_OUT)) {
      test(`a member in ${where}, sent as ${sent}, outlasts a rollback and ${read}`, async () => {
        assert.deepEqual(await writtenBack(store, wayIn, wayOut), SCANNED);
      });
    }
  }
}

test("a member in a cell of its own outlasts a rollback though no type names it", async () => {
  const untyped = { id: "t", get: "get = r.read({}, () => this.#find());" };
  for (const wayIn of Object.values(WAYS_IN)) {
    assert.deepEqual(
      await writtenBack(UNSEEN_STORES["a cell of its own"], wayIn, untyped),
      SCANNED,
    );
  }
});

// The two releases have the same fields, arguments and results, as after any harmless change of code.
test("assumed_: some type names a member that the older release's code leaves out", async () => {
  const get = "get = r.read({}, () => (isNewer ? this.#find() : { cents: this.#find().cents }));";
  const left = await writtenBack(UNSEEN_STORES["a row of any JSON"], WAYS_IN["any JSON"], {
    id: "t",
    get,
  });
  assert.deepEqual(left, { cents: SCANNED.cents });
});
