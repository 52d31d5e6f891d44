// Node's `test`, with its timeout on the steady clock, which runs slow on a busy machine.

import { type TestContext, test as testInRealTime } from "node:test";
import "./steady-clock.js";

type Body = (t: TestContext) => void | Promise<void>;

/** In real time, for each test. In Node 20, `--test-timeout` is one for a whole file. */
const LIMIT = { timeout: 600_000 };

export function test(name: string, ...rest: [Body] | [{ timeout: number }, Body]): void {
  if (rest.length === 1) {
    testInRealTime(name, LIMIT, rest[0]);
    return;
  }
  const [{ timeout }, body] = rest;
  testInRealTime(name, LIMIT, (t) => {
    const limit = AbortSignal.timeout(timeout);
    const expired = new Promise<never>((_, reject) => {
      limit.onabort = () => reject(limit.reason);
    });
    return Promise.race([body(t), expired]);
  });
}
