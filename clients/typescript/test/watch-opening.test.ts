// A browser holds a new WebSocket back for seconds once several have failed.

import assert from "node:assert/strict";
import { once } from "node:events";
import type { TestContext } from "node:test";
import { answer, fakeGateway, logAt, problem, type Step } from "./fake-gateway.js";
import { test } from "./steady-test.js";

const LIMIT = { timeout: 20_000 };

/** A watch that has given its first answer, and whose socket waits for `open`. */
async function openingWatch(t: TestContext, ...steps: Step[]) {
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  const gateway = await fakeGateway(t, ...steps);
  const upgrade = gateway.sockets.handleUpgrade.bind(gateway.sockets);
  const asked = new Promise<() => void>((resolve) => {
    gateway.sockets.handleUpgrade = (request, stream, head, done) => {
      t.after(() => stream.destroy());
      resolve(() => upgrade(request, stream, head, done));
    };
  });
  const statuses: string[] = [];
  const options = { signal: t.signal, onStatus: (status: string) => statuses.push(status) };
  const answers = logAt(gateway).watch("length", {}, options);
  await answers.next();
  const second = answers.next();
  return { gateway, statuses, answers, second, open: await asked };
}

test("reads keep a watch current while its socket is still opening", LIMIT, async (t) => {
  const steps = [1, 2, 3].map((version) => answer(null, version));
  const { gateway, statuses, answers, second, open } = await openingWatch(t, ...steps);
  t.mock.timers.tick(2_000);
  assert.equal((await second).value?.version, 2);
  await new Promise(setImmediate);
  t.mock.timers.tick(2_000);
  assert.equal((await answers.next()).value?.version, 3);
  assert.deepEqual(statuses, ["current"]);

  const connected = once(gateway.sockets, "connection");
  open();
  const [socket] = await connected;
  await once(socket, "message");
  t.mock.timers.tick(4_000);
  await once(socket, "message");
  assert.deepEqual([statuses, gateway.requests.length], [["current"], 3]);
});

test("a read that is refused while the socket is opening ends the watch", LIMIT, async (t) => {
  const { second } = await openingWatch(t, answer(null, 1), problem(403, "not_applied"));
  t.mock.timers.tick(2_000);
  await assert.rejects(second, { status: 403 });
});
