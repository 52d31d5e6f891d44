// The manual's examples compile, and their tests pass. A block's label names its file.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join, resolve } from "node:path";
import { test } from "node:test";
import { effect, t } from "roost-sdk";
import { World } from "roost-sdk/testing";
import { folder } from "./support.js";

for (const page of ["transfers", "chat"]) {
  test(`the guide's page on ${page} works as written`, () => {
    const cwd = join(folder, page);
    const text = readFileSync(`../../docs/guide/${page}.md`, "utf8");
    const tests: string[] = [];
    for (const [, path = "", code = ""] of text.matchAll(/^```ts (\S+)\n(.*?)^```/gms)) {
      mkdirSync(dirname(join(cwd, path)), { recursive: true });
      writeFileSync(join(cwd, path), code);
      if (path.endsWith(".test.ts")) tests.push(join("out", path.replace(/ts$/, "js")));
    }
    const compilerOptions = { rootDir: ".", outDir: "out", declaration: false };
    const project = {
      extends: resolve("tsconfig.json"),
      compilerOptions,
      include: ["src", "test"],
    };
    writeFileSync(join(cwd, "tsconfig.json"), JSON.stringify(project));
    execFileSync(resolve("node_modules/.bin/tsc"), { cwd, stdio: "inherit" });
    // With this variable, Node would take the run for a part of this one, and skip it.
    const env = { ...process.env, NODE_TEST_CONTEXT: undefined };
    const run = ["--test", "--test-reporter=tap", ...tests];
    assert.match(
      execFileSync(process.execPath, run, { cwd, env, encoding: "utf8" }),
      /# pass [1-9]/,
    );
  });
}

test("the guide's sale refunds a charge that got no answer, however many tries that takes", async () => {
  const text = readFileSync("../../docs/guide/typescript-apps.md", "utf8");
  const source = join(folder, "sale.ts");
  writeFileSync(
    source,
    `${/^```ts src\/sale.ts\n(.*?)^```/ms.exec(text)?.[1]}
    import { app } from "roost-sdk";
    export default app({ classes: { sale: Sale, basket: Basket }, effects: [pay, refund] });`,
  );
  const named = (name: string) =>
    effect({ name, args: { reference: t.string() }, returns: t.boolean() }, async () => true);
  await using world = await World.create(source);
  await Reflect.get(world.object("sale", "order-1"), "buy")({ buyer: "ann", seat: 7 });
  await (await world.takeEffect(named("pay")))?.giveUp();
  await (await world.takeEffect(named("refund")))?.giveUp();
  const refund = await world.takeEffect(named("refund"));
  assert.deepEqual(refund?.args, { reference: "order-1" });
  await refund.succeed(true);
  assert.equal(await world.takeEffect(named("refund")), undefined);
});
