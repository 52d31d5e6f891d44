// One real browser for the tests of a file. Set CHROMIUM if it is not `chromium` on the PATH.

import { execFileSync } from "node:child_process";
import { after } from "node:test";
import { chromium, type Route } from "playwright-core";

export const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? String(execFileSync("which", ["chromium"])).trim(),
});
after(() => browser.close());

/** A node's final error, with which a test can answer a page's request. */
export const FORBIDDEN = {
  status: 403,
  json: { code: "forbidden", detail: "no", retryable: false, outcome: "unknown" },
};

/** Answers with the echo by which a client knows a node. */
export function refuseAsNode(
  route: Route,
  refusal: { status: number; json: object },
): Promise<void> {
  const echo = /; *echo=\w*/.exec(route.request().headers().accept ?? "")?.[0] ?? "";
  return route.fulfill({ ...refusal, contentType: `application/problem+json${echo}` });
}
