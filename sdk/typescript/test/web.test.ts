// A built-in does what its standard says, or throws. It never ignores an input.

import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry, evaluate, objectOf } from "./support.js";

const post = 'new Request("http://a.test", { method: "POST", body: "order" })';
const view = "new DataView(new Uint8Array([65, 66, 67]).buffer, 1)";

const cases: [string, unknown][] = [
  [`new Request("http://b.test", ${post}).text()`, "order"],
  ['new Response(new Response("ticket").body).text()', "ticket"],
  ["new Response().body === null", true],
  [`[...(await new Response("A").body.getReader().read()).value]`, [65]],
  [`Object.assign(${post}, { body: 7 }).body`, 7],
  ['new Request("http://a.test", { integrity: "sha256-x" })', "TypeError"],
  [`new TextDecoder().decode(${view})`, "BC"],
  [`new Uint8Array(await crypto.subtle.digest("SHA-1", ${view}))[0]`, 167],
  [`structuredClone(${view}).getUint8(0)`, 66],
  ['(12).toLocaleString("en", { style: "currency", currency: "USD" })', "RangeError"],
  ['new Date(0).toLocaleTimeString(undefined, { timeZone: "Asia/Tokyo" })', "9:00:00 AM"],
  ['new Date(0).toLocaleTimeString("ja", { timeZone: "Asia/Tokyo" })', "RangeError"],
  ['new Date(0).toLocaleString("en", { timeZone: "Asia/Atlantis" })', "RangeError"],
  ['new Date(0).toLocaleString("en", { timeZoneName: "long" })', "RangeError"],
  ['new Date(0).toLocaleString("en", { year: "numeric", day: "numeric" })', "RangeError"],
  ["Intl.DateTimeFormat().resolvedOptions().timeZone", "UTC"],
  ['AbortSignal.any([new AbortController().signal, AbortSignal.abort("late")]).reason', "late"],
  ['new Response("a=1").formData()', "TypeError"],
  ['"A10".localeCompare("A9", undefined, { numeric: true })', "RangeError"],
  ['"I".toLocaleLowerCase("tr")', "RangeError"],
  [
    '[(12).toLocaleString(), "a".localeCompare("b"), "I".toLocaleLowerCase("en-US")]',
    ["12", -1, "i"],
  ],
  [
    `{
      const [target, controller, heard] = [new EventTarget(), new AbortController(), []];
      target.addEventListener("sale", () => heard.push(controller.abort()), { signal: controller.signal });
      for (const type of ["sale", "sale"]) target.dispatchEvent(new Event(type));
      return heard.length;
    }`,
    1,
  ],
];

for (const [code, expected] of cases) {
  test(code.replace(/\s+/g, " "), async () => assert.deepEqual(await evaluate(code), expected));
}

test("a timer whose time has a fraction rings at the next whole millisecond", async () => {
  await using world = await World.create(
    entry(`
      class Egg {
        end = r.write({}, (_, turn) => turn.delete());
        boil = r.write({}, (_, turn) => turn.setTimer("done", Date.now() + 10.25, this.end));
      }
      export default r.app({ classes: { egg: Egg } });`),
  );
  await Reflect.get(world.object("egg", "e"), "boil")();
  await world.advance(10);
  assert.equal(await world.exists("egg", "e"), true);
  await world.advance(1);
  assert.equal(await world.exists("egg", "e"), false);
});

test("half of a surrogate pair in a refusal becomes one replacement character", async () => {
  const call = await objectOf(
    'no = r.read({}, () => { throw new r.Refusal("no", "한🎫".slice(0, 2)); })',
  );
  await assert.rejects(call("no"), { detail: "한\ufffd" });
});
