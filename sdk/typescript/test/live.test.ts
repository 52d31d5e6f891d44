import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry } from "./support.js";

const load = (members: string) =>
  World.create(entry(`class A { ${members} }; export default r.app({ classes: { a: A } });`));

test("an app whose `onLeave` could not run does not load", async () => {
  const join = "join = r.write({ args: { user: t.string() }, onLeave: this.left }, () => {});";
  const left = (options: string) => `left = r.write({ ${options} }, () => {});`;
  const fitting = left(`args: { user: t.string() }, allow: "internal"`);
  await assert.rejects(load(join + fitting), /declare a method before/);
  await assert.rejects(load(left(`allow: "internal"`) + join), /with the same arguments/);
  await assert.rejects(load(left("args: { user: t.string() }") + join), /must be an internal/);
  await (await load(fitting + join)).close();
});

test("a transient method cannot store, and an event must fit its topic", async () => {
  await using world = await load(`
    count = r.cell(t.int(), 0);
    ticks = r.topic(t.int());
    stores = r.transient({}, () => this.count.set(1));
    lies = r.transient({}, (_, turn) => turn.broadcast(this.ticks, "one"));`);
  const object = world.object("a", "a") as Record<"stores" | "lies", () => Promise<void>>;
  await assert.rejects(object.stores(), { detail: /may only read and broadcast/ });
  await assert.rejects(object.lies(), { detail: /`ticks` was given a value that does not fit/ });
});
