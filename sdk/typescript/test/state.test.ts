import assert from "node:assert/strict";
import { test } from "node:test";
import type { Json } from "roost-sdk";
import { World } from "roost-sdk/testing";
import type app from "./apps/store.js";
import type { Misfit } from "./apps/store.js";

const open = async () =>
  (await World.create<typeof app>("test/apps/store.ts")).object("store", "s");

const value = {
  flag: true,
  count: 255,
  price: 0.1,
  name: "é🎫\0",
  tier: "gold" as const,
  tags: ["a"],
  place: ["row", -(2 ** 53 - 1)] as [string, number],
  extras: JSON.parse('{"__proto__": 1, "7": 2, "é": 3}') as Record<string, number>,
  state: { kind: "held" as const, until: 2 ** 40 },
  anything: { list: [null, 1e300, "x"] },
};

test("a value of every type comes back as it was stored", async () => {
  const store = await open();
  assert.equal(await store.get(), null);
  await store.put({ value });
  assert.deepEqual(await store.get(), { ...value, note: null, limit: 4 });
  assert.ok(!(await store.members()).includes("note"));
});

test("a wrong argument is refused with its place and its fault", async () => {
  const store = await open();
  const faults: [object, string][] = [
    [{ flag: undefined }, "`value.flag`: expected a boolean, found nothing"],
    [{ anything: undefined }, "`value.anything`: expected a JSON value, found nothing"],
    [{ count: 256 }, "`value.count`: expected an integer from 0 to 255, found 256"],
    [{ count: 1.5 }, "`value.count`: expected an integer, found 1.5"],
    [{ price: -1 }, "`value.price`: expected at least 0, found -1"],
    [{ name: "four" }, "`value.name`: expected at most 3 characters, found 4"],
    [{ tier: "tin" }, '`value.tier`: expected one of ["gold", "plain"], found another string'],
    [{ limit: null }, "`value.limit`: expected an integer, found null"],
    [{ tags: ["a", 1] }, "`value.tags.1`: expected a string, found 1"],
    [{ tags: ["a", "b", "c"] }, "`value.tags`: expected at most 2 items, found 3"],
    [{ place: ["a"] }, "`value.place`: expected an array of 2 items, found an array of 1"],
    [{ extras: { a: "1" } }, "`value.extras.a`: expected an integer, found a string"],
    [{ state: {} }, '`value.state.kind`: expected one of ["free", "held"], found nothing'],
    [{ state: { kind: "held" } }, "`value.state.until`: expected an integer, found nothing"],
  ];
  for (const [change, fault] of faults) {
    const refusal = { code: "bad_arguments", detail: `at ${fault}` };
    await assert.rejects(store.put({ value: { ...value, ...change } }), refusal);
  }
  await assert.rejects(
    store.put({ value: { ...value, anything: 2 ** 53 } }),
    /to 9007199254740991/,
  );
  await assert.rejects(store.put({ value, ...{ extra: 1 } }), /unknown argument `extra`/);
  assert.equal(await store.get(), null);
});

test("a value that JSON would change fails its turn, even inside a try", async () => {
  const store = await open();
  const faults: [Misfit, RegExp][] = [
    ["nan", /at `total.0`: expected a JSON value, found NaN/],
    ["map", /found an instance of Map/],
    ["date", /at `at`: .*found an instance of Date/],
    ["bigint", /found a bigint/],
    ["function", /found an instance of Function/],
    ["cycle", /it has a cycle/],
    ["surrogate", /half of a surrogate pair/],
  ];
  for (const [name, detail] of faults) {
    await assert.rejects(store.put_misfit({ name }), { code: "handler_failed", detail });
    await assert.rejects(store.return_misfit({ name }), { code: "handler_failed", detail });
  }
  assert.deepEqual(await store.lines(), []);
});

test("a turn has the limits of a Rust one", async () => {
  const store = await open();
  const refusal = { code: "too_large", detail: "a key may take at most 4096 bytes" };
  await assert.rejects(
    store.fill({
      keys: [
        ["a", 1],
        ["x".repeat(5000), 1],
      ],
    }),
    refusal,
  );
  assert.deepEqual(await store.keys({ range: {} }), []);
});

test("a cell gives copies, and refuses a sum that has lost a digit", async () => {
  const store = await open();
  assert.equal(await store.raise({ by: 2 }), 3);
  await assert.rejects(
    store.raise({ by: 2 ** 53 - 1 }),
    /`settings` was given a value that does not fit/,
  );
  assert.deepEqual(await store.reset(), [3, 1]);
});

test("ranges are in key order, and the start of a tuple stands for all keys that have it", async () => {
  const store = await open();
  await store.fill({
    keys: [
      ["b", 10],
      ["ab", 1],
      ["b", -1],
      ["a", 2],
      ["b", 9],
      ["c", 0],
    ],
  });
  const ranges: [Json, string][] = [
    [{}, "a2 ab1 b-1 b9 b10 c0"],
    [{ from: ["b", 9] }, "b9 b10 c0"],
    [{ after: ["b", 9] }, "b10 c0"],
    [{ before: ["b", 9] }, "a2 ab1 b-1"],
    [{ through: ["b", 9], reverse: true }, "b9 b-1 ab1 a2"],
    [{ from: ["a"], through: ["a"] }, "a2"],
    [{ after: ["a"], before: ["c"] }, "ab1 b-1 b9 b10"],
    [{ from: ["c"], before: ["a"] }, ""],
  ];
  for (const [range, keys] of ranges) assert.equal((await store.keys({ range })).join(" "), keys);
  assert.deepEqual(await store.byte_keys({ range: { after: 0, through: 255 } }), [254, 255]);
  assert.deepEqual(await store.byte_keys({ range: { after: 255 } }), []);
  await assert.rejects(
    store.keys({ range: { from: [1] } }),
    /`seats` was given a key that does not fit/,
  );
});

test("a range sees the turn's own writes, and rows may be deleted while it is read", async () => {
  const store = await open();
  await store.fill({ keys: Array.from({ length: 300 }, (_, at) => ["a", at]) });
  const drained = await store.drain();
  assert.deepEqual([drained.length, drained.at(-2), drained.at(-1)], [301, "a299", "new0"]);
  assert.deepEqual(await store.keys({ range: {} }), []);
});

test("a list grows by whole turns", async () => {
  const store = await open();
  assert.equal(await store.last(), null);
  assert.deepEqual(await store.append({ lines: ["a", "b", "c"] }), [0, 1, 2]);
  await assert.rejects(store.append({ lines: ["d", ""] }), { code: "empty" });
  await assert.rejects(
    store.append({ lines: ["?"] }),
    /`unlisted`, which its `refusals` do not list/,
  );
  await assert.rejects(store.sneak(), /a read-only method may not change `log`/);
  assert.deepEqual(await store.lines(), ["a", "b", "c"]);
  assert.deepEqual(await store.lines({ from: 1, reverse: true }), ["c", "b"]);
  assert.deepEqual(await store.lines({ from: -7 }), ["a", "b", "c"]);
  assert.equal(await store.last(), "c");
});
