// Node's `test`, with a limit for each. In Node 20, `--test-timeout` is one for a whole file.

import { type TestContext, test as testWithoutLimit } from "node:test";

export const LIMIT = { timeout: 180_000 };

export function test(name: string, body: (t: TestContext) => void | Promise<void>): void {
  testWithoutLimit(name, LIMIT, body);
}
