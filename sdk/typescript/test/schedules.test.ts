import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry, objectOf } from "./support.js";

const DAY_MS = 86_400_000;

/** A world begins on Friday 1 January 2027, at midnight in UTC. */
function office(cron: string | undefined, body = ""): string {
  const schedule = cron && { cron, timeZone: "America/New_York", id: "main" };
  return entry(`class Office {
    times = r.list(t.string());
    open = r.write({ allow: "internal", schedule: ${JSON.stringify(schedule)} }, () => {
      ${body}
      this.times.push(new Date().toISOString().slice(5, 16));
    });
    all = r.read({}, () => [...this.times]);
  }
  export default r.app({ classes: { office: Office } });`);
}

const timesIn = (world: Awaited<ReturnType<typeof World.create>>): Promise<string[]> =>
  Reflect.get(world.object("office", "main"), "all")();

test("each time has one call, and a deploy changes only the times to come", async () => {
  await using world = await World.create(office("0 10 * * FRI"));
  await world.advance(15 * 3_600_000);
  await world.deploy(office("0 10 * * FRI", "/* the same times */"));
  await world.advance(8 * DAY_MS);
  await world.deploy(office("30 9 * * MON"));
  await world.advance(7 * DAY_MS);
  await world.deploy(office(undefined));
  await world.advance(30 * DAY_MS);
  assert.deepEqual(await timesIn(world), ["01-01T15:00", "01-08T15:00", "01-11T14:30"]);
  assert.deepEqual(await world.failed(), []);
});

test("a call that is refused is kept, and stops no later one", async () => {
  const refuse = `if (new Date().getUTCDate() === 1) throw new r.Refusal("holiday");`;
  await using world = await World.create(office("0 10 * * *", refuse));
  await world.advance(2 * DAY_MS);
  assert.deepEqual(await timesIn(world), ["01-02T15:00"]);
  assert.equal((await world.failed()).length, 1);
});

for (const fails of [false, true]) {
  test(`a schedule goes on beside ${fails ? "another that fails" : "an expiry"}`, async () => {
    const daily = `{ schedule: { cron: "0 10 * * *", timeZone: "UTC", id: "main" } }`;
    await using world = await World.create(
      entry(`class Office {
        times = r.list(t.string());
        note = r.write({}, () => void this.times.push(new Date().toISOString().slice(5, 16)));
        all = r.read({}, () => [...this.times]);
      }
      class Sweeper {
        lifetime = r.expireAfter(60_000);
        sweep = r.write(${daily}, (_, turn) => void turn.send(Office, "main").note());
        tally = r.write(${daily}, () => { if (${fails}) throw new Error("a bug"); });
      }
      export default r.app({ classes: { office: Office, sweeper: Sweeper } });`),
    );
    await world.advance(2 * DAY_MS);
    assert.deepEqual(await timesIn(world), ["01-01T10:00", "01-02T10:00"]);
    assert.equal((await world.failed()).length, Number(fails));
  });
}

test("a schedule that could never work is refused with the cause", async () => {
  const good = { cron: "0 10 * * *", timeZone: "UTC", id: "main" };
  for (const [slip, cause] of [
    [{ cron: "at ten" }, /no cron expression/],
    [{ cron: "0 10 30 2 *" }, /never comes/],
    [{ timeZone: "New York" }, /no time zone/],
    [{ id: "" }, /no object can have/],
  ] as const) {
    const schedule = JSON.stringify({ ...good, ...slip });
    await assert.rejects(objectOf(`open = r.write({ schedule: ${schedule} }, () => {});`), cause);
  }
  const schedule = `schedule: ${JSON.stringify(good)}`;
  for (const method of [`read({ ${schedule} }`, `write({ ${schedule}, args: { n: t.int() } }`]) {
    await assert.rejects(objectOf(`open = r.${method}, () => 1);`), /needs no arguments/);
  }
});
