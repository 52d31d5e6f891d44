import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry, objectOf } from "./support.js";

const hall = (parts: string) => `export default r.app({ classes: { hall: class { ${parts} } } });`;
const having = (parts: string) => `export default r.app({ classes: {}, ${parts} });`;
const effect = 'r.effect({ name: "pay" }, async () => {})';

const mistakes: [string, string, RegExp][] = [
  ["no app", "export default 1;", /must `export default app/],
  ["a syntax error", "export default (;", /\.ts:2:16: ERROR/],
  [
    "a module of Node's",
    `import fs from "node:fs"; fs; ${hall("")}`,
    /Could not resolve "node:fs"/,
  ],
  ["an exception", `\nnull.x; ${hall("")}`, /TypeError: .*\n.*\d\.ts:3:/],
  ["an endless loop", `for (;;); ${hall("")}`, /its limit of 2000 ms of CPU time/],
  ["the time at load", `Date.now(); ${hall("")}`, /outside a handler may not read the time/],
  ["randomness at load", `crypto.randomUUID(); ${hall("")}`, /may not use randomness/],
  ["a read at load", `r.cell(t.int(), 0).get(); ${hall("")}`, /only in a method of their class/],
  ["a plain field", hall("count = 0"), /`hall.count` would be forgotten/],
  ["a private field", hall("#sold = new Set()"), /`hall.#sold` would be forgotten/],
  [
    "an inherited private field",
    "class Base { #count = 0 } export default r.app({ classes: { hall: class extends Base {} } });",
    /`hall.#count` would be forgotten/,
  ],
  ["a static set", hall("static sold = new Set()"), /`hall.sold` would be forgotten/],
  ["a private static field", hall("static #count = 0"), /`hall.#count` would be forgotten/],
  ["a bound of NaN", hall("n = r.list(t.int({ max: 0 / 0 }))"), /`max` cannot be NaN/],
  [
    "a bound that nothing meets",
    hall("n = r.list(t.int({ min: Infinity }))"),
    /`min` cannot be Infinity/,
  ],
  [
    "an infinite initial value",
    hall("n = r.cell(t.json(), { deep: { max: Infinity } })"),
    /cannot hold Infinity/,
  ],
  [
    "a map as a default",
    hall("n = r.list(t.withDefault(t.json(), new Map()))"),
    /cannot hold \[object Map/,
  ],
  ["an async method", hall("go = r.write({}, async () => {})"), /`hall.go` cannot be async/],
  [
    "a misspelt option",
    hall('go = r.read({ alow: "users" }, () => 1)'),
    /`hall.go`: unknown field `alow`/,
  ],
  [
    "a missing user argument",
    hall('go = r.read({ allow: { user: "who" } }, () => 1)'),
    /`allow` names `who`/,
  ],
  [
    "a wrong initial value",
    hall('n = r.cell(t.int(), "0")'),
    /`hall.n`: the initial value does not fit/,
  ],
  [
    "a wrong default",
    hall('n = r.list(t.withDefault(t.int(), "0"))'),
    /`hall.n`: a default does not fit/,
  ],
  ["a float as a key", hall("n = r.table(t.number(), t.int())"), /`hall.n`: a table's key is/],
  ["a name that is no word", hall('"a/b" = r.list(t.int())'), /`hall.a\/b`: a name has/],
  [
    "one field under two names",
    hall("a = r.list(t.int()); b = this.a"),
    /`hall.b` is listed in the app twice/,
  ],
  ["an expiry of NaN", hall("e = r.expireAfter(0 / 0)"), /`hall`: .*nonzero/],
  [
    "two effects of one name",
    having(`effects: [${effect}, ${effect}]`),
    /two effects are named `pay`/,
  ],
  [
    "a reserved path",
    having('routes: [r.route({ method: "GET", path: "/v1/x" }, () => {})]'),
    /Roost's own paths/,
  ],
];

for (const [name, code, cause] of mistakes) {
  test(`an app with ${name} is refused with the cause`, () =>
    assert.rejects(World.create(entry(code)), cause));
}

test("a class may have private methods and constants, and a turn that assigns a property fails", async () => {
  const call = await objectOf(`
    static FEE = 250;
    #twice = (cents) => 2 * cents;
    #fee() { return It.FEE; }
    fees = r.read({ returns: t.int({ min: -Infinity, max: Infinity }) }, () => this.#twice(this.#fee()));
    remember = r.write({}, () => { this.sold = true; });
    raise = r.write({}, () => { It.FEE++; });`);
  assert.equal(await call("fees"), 500);
  await assert.rejects(call("remember"), /not extensible/);
  await assert.rejects(call("raise"), /read-only/);
});
