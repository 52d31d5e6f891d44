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
    assert.ok((await run(ARGUMENTS.typed, true, STORES[store])).refused > 0);
    await assert.rejects(run(ARGUMENTS.text, true, STORES[store]), /a member is lost/);
  });
}

/** Ways to keep a ticket such that the older release meets no row with a member that its type lacks. */
const UNSEEN_STORES = {
  "a cell of its own": (isNewer: boolean) => `
    cents = r.cell(t.int(), 0);
    ${isNewer ? "scanned = r.cell(t.optional(t.boolean()), undefined);" : ""}
    put = r.write({ args: { given: argument } }, ({ given }) => {
      this.cents.set(given.cents);
      this.scanned?.set(given.scanned);
    });
    get = r.read({ returns: ticket }, () => ({ cents: this.cents.get(), scanned: this.scanned?.get() }));`,
  "a row of any JSON": () => `
    row = r.cell(t.json(), null);
    put = r.write({ args: { given: argument } }, ({ given }) => this.row.set(given));
    get = r.read({ returns: ticket }, () => this.row.get());`,
};

const SCANNED = { cents: 900, scanned: true };

type Till = Record<"put" | "get", Method<{ given?: object }, object>>;

/** Returns what is left of a scanned ticket after a read under the older release and a write-back. */
async function writtenBack(store: (isNewer: boolean) => string, argument: string) {
  const releaseOf = (isNewer: boolean) =>
    entry(`
      const ticket = t.object({ cents: t.int(), ${isNewer ? "scanned: t.optional(t.boolean())" : ""} });
      const argument = ${argument};
      class Till { ${store(isNewer)} }
      export default r.app({ classes: { till: Till } });`);
  await using world: World<App<{ till: new () => Till }>> = await World.create(releaseOf(true));
  const till = world.object("till", "t");
  await till.put({ given: SCANNED });
  assert.deepEqual(await till.get({}), SCANNED);

  await world.deploy(releaseOf(false));
  const copy = await unlessItWaits(till.get({}));
  await world.deploy(releaseOf(true));
  if (copy !== undefined) await till.put({ given: copy });
  return await till.get({});
}

for (const [where, store] of Object.entries(UNSEEN_STORES)) {
  test(`a member in ${where} outlasts a read under an older release and a write-back`, async () => {
    assert.deepEqual(await writtenBack(store, "ticket"), SCANNED);
  });

  test(`known_bug_: so does one in ${where} that is sent as any JSON`, async () => {
    const left = await writtenBack(store, "t.json()");
    assert.notDeepEqual(left, SCANNED, "the known bug is fixed: expect them equal");
  });
}
