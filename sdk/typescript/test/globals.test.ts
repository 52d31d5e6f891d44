// An app's `src/tsconfig.json` admits the globals that the sandbox has, and no other.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import {
  copyFileSync,
  mkdirSync,
  mkdtempSync,
  readFileSync,
  symlinkSync,
  writeFileSync,
} from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { evaluate, folder } from "./support.js";

const TEMPLATE = "../../crates/roost-cli/src/new/typescript";

/** What `tsc` says of such a file in a new app. */
function check(code: string, ...options: string[]): string {
  const app = mkdtempSync(join(folder, "new-"));
  for (const name of ["src", "node_modules"]) mkdirSync(join(app, name));
  symlinkSync(resolve("."), join(app, "node_modules/roost-sdk"));
  for (const name of ["tsconfig.json", "src/tsconfig.json"]) {
    copyFileSync(join(TEMPLATE, name), join(app, name));
  }
  writeFileSync(join(app, "src/app.ts"), code);
  const tsc = spawnSync("node_modules/.bin/tsc", ["--project", join(app, "src"), ...options]);
  return `${tsc.error ?? ""}${tsc.stdout}${tsc.stderr}`;
}

test("each global that is declared is there, and the declarations are whole", async () => {
  const [, declared = ""] = readFileSync("src/globals.d.ts", "utf8").split("declare global");
  const names = [...declared.matchAll(/\b(?:var|class|function) (\w+)/g)].map((it) => it[1]);
  assert.ok(names.includes("fetch"));
  assert.deepEqual(await evaluate(`${JSON.stringify(names)}.filter((it) => !globalThis[it])`), []);
  assert.equal(check('import "roost-sdk";', "--skipLibCheck", "false"), "");
});

test("a global that the sandbox lacks is an error", () => {
  const lacking = ["setInterval", "Buffer", "process", "ReadableStream", "WebSocket", "document"];
  const errors = check(`export const all = [${lacking}];`);
  for (const name of lacking) assert.match(errors, new RegExp(`Cannot find name '${name}'`));
});

test("an app with jose, luxon and Hono passes, and they let no other global in", () => {
  const errors = check(`
    import { Hono } from "hono";
    import { importJWK, jwtVerify } from "jose";
    import { DateTime } from "luxon";
    import { route } from "roost-sdk";
    const hono = new Hono().post("/", async (c) => {
      const { payload } = await jwtVerify(String((await c.req.parseBody()).token), await importJWK({}));
      const answer = await fetch(new URL("https://a.test"), { signal: AbortSignal.timeout(9) });
      return c.json([payload.sub, DateTime.now().toISO(), await answer.json()]);
    });
    export const all = route({ method: "POST", path: "/" }, (request) => hono.fetch(request));
    setInterval;`);
  assert.match(errors, /^[^\n]*Cannot find name 'setInterval'[^\n]*\n$/);
});
