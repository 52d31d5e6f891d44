// Each pair of releases that differ in one type is refused, or loses nothing as each takes over from the
// other. A world runs one release at a time, so work that waits across a deploy stands for a trial's messages.

import assert from "node:assert/strict";
import { test } from "node:test";
import type { App, Effect, Method } from "roost-sdk";
import { World } from "roost-sdk/testing";
import { entry } from "./support.js";

type Hall = Record<"put" | "all", Method<{ given?: unknown }, unknown[]>>;
type Halls = World<App<{ hall: new () => Hall }>>;

/** The source of a type, and a value of it. */
type Sample = readonly [type: string, value: unknown];

const release = (parts: string, effects = "[]") =>
  entry(`
    const effects = ${effects};
    class Hall { ${parts} }
    export default r.app({ classes: { hall: Hall }, effects });`);

const pairsOf = <T>(all: readonly T[]) =>
  all.flatMap((one) => all.filter((it) => it !== one).map((other) => [one, other] as const));

const isAdmitted = (world: Halls, path: string) =>
  world.deploy(path).then(
    () => true,
    (refusal: Error) => {
      assert.match(refusal.message, /does not fit the stored data/);
      return false;
    },
  );

const keys: Sample[] = [
  ["t.string()", "any"],
  ["t.int()", 1],
  ['t.enum("a", "b")', "b"],
  ['t.enum("b", "a")', "a"],
  ['t.enum("a", "c")', "c"],
  ['t.enum("a", "b", "d")', "d"],
  ["t.tuple(t.int(), t.string())", [1, "any"]],
  ['t.tuple(t.int(), t.enum("a"))', [1, "a"]],
  ['t.tuple(t.int(), t.enum("a", "b"))', [1, "b"]],
];

test("no release that is admitted meets a key that it cannot read, at any schema", async () => {
  const keyed = ([key]: Sample, rise = "") =>
    release(`
      rows = r.table(${key}, t.int());
      put = r.write({ args: { given: t.json() } }, ({ given }) => this.rows.set(given, 1));
      all = r.read({}, () => [...this.rows.range()]);
      ${rise}`);
  const admitted = [];
  for (const rise of ["", "up = r.migration({ schema: 2 }, () => {});"]) {
    let count = 0;
    for (const [old, next] of pairsOf(keys)) {
      await using world: Halls = await World.create(keyed(old));
      const [hall, pair] = [world.object("hall", "h"), `${old[0]} to ${next[0]} ${rise}`];
      await hall.put({ given: old[1] });
      if (!(await isAdmitted(world, keyed(next, rise)))) continue;
      count++;
      await hall.put({ given: next[1] });
      assert.equal((await hall.all().catch(() => [])).length, 2, pair);
      assert.equal(await isAdmitted(world, keyed(old)), rise === "", pair);
      assert.equal((await hall.all().catch(() => [])).length, 2, pair);
    }
    admitted.push(count);
  }
  // Another order needs nothing, and more keys need a higher schema.
  assert.deepEqual(admitted, [2, 11]);
});

const unset: Sample[] = [
  ["seat: t.int()", { seat: 1 }],
  ["seat: t.int(), note: t.optional(t.string())", { seat: 2 }],
];
const members: Sample[] = [
  ...unset,
  ["seat: t.int(), note: t.optional(t.string())", { seat: 3, note: "aisle" }],
  ["seat: t.int(), memo: t.optional(t.string())", { seat: 4, memo: "aisle" }],
  ["seat: t.int(), note: t.string()", { seat: 5, note: "aisle" }],
  ["seat: t.int(), note: t.optional(t.json())", { seat: 6, note: { any: 1 } }],
  ['seat: t.enum("a", "b")', { seat: "b" }],
];

const working = ([members]: Sample) =>
  release(
    `
    seen = r.list(t.json());
    note = r.write({ allow: "internal", args: { ${members} } }, (args) => void this.seen.push(args));
    inner = r.write({ allow: "internal", args: { it: t.object({ ${members} }) } }, ({ it }) => void this.seen.push(it));
    done = r.callback({ args: { ${members} }, outcome: t.json() }, ({ outcome, ...args }) => void this.seen.push(args));
    put = r.write({ args: { given: t.json() } }, ({ given }, turn) => {
      turn.setTimer("note" + given.seat, Date.now() + 1000, this.note, given);
      turn.setTimer("inner" + given.seat, Date.now() + 1000, this.inner, { it: given });
      turn.run(effects[0], given, this.done, given);
    });
    all = r.read({}, () => [...this.seen.range()].map((it) => it[1] ?? it));`,
    `[r.effect({ name: "mail", args: { ${members} } }, async () => null)]`,
  );

/** Runs what can run of an object's work. Returns what the two timers, the effect and its callback got. */
async function finish(world: Halls, id: string, effects: unknown[]) {
  await world.advance(1000);
  const effect = await world.takeEffect({ name: "mail" } as Effect<object, null>);
  if (effect) {
    effects.push(Object.fromEntries(Object.entries(effect.args).filter(([, it]) => it !== null)));
    await effect.succeed(null);
  }
  return [...(await world.object("hall", id).all()), ...effects];
}

test("work that one release leaves for another runs whole, or waits for its own", async () => {
  let admitted = 0;
  for (const [old, next] of pairsOf(members)) {
    await using world: Halls = await World.create(working(old));
    if (!(await isAdmitted(world, working(next)))) continue;
    admitted++;
    for (const [writer, reader] of pairsOf([old, next])) {
      const [id, given, effects] = [writer === old ? "old" : "next", writer[1], []];
      const pair = `${JSON.stringify(given)} of { ${writer[0]} } as { ${reader[0]} }`;
      await world.deploy(working(writer));
      await world.object("hall", id).put({ given });
      await world.deploy(working(reader));
      const seen = await finish(world, id, effects);
      const mustRun = unset.includes(writer) && unset.includes(reader);
      assert.equal((await world.failed()).length > 0, seen.length < 4, pair);
      assert.deepEqual(seen, Array(mustRun ? 4 : seen.length).fill(given), pair);
      await world.deploy(working(writer));
      assert.deepEqual(await finish(world, id, effects), Array(4).fill(given), pair);
    }
  }
  assert.ok(admitted >= 30, `only ${admitted} pairs were admitted`);
});

test("work runs without an argument that is retired, until a release has it again", async () => {
  const [plain = "", noted = ""] = unset.map(working);
  await using world: Halls = await World.create(plain);
  for (const id of ["first", "second"]) {
    await world.deploy(noted);
    await world.object("hall", id).put({ given: { seat: 1, note: "aisle" } });
    await world.deploy(plain);
    await world.advance(1000);
    assert.deepEqual(await world.object("hall", id).all(), []);
    await world.retire("hall.note().note");
    assert.deepEqual(await world.object("hall", id).all(), [{ seat: 1 }]);
    await world.failed();
  }
});
