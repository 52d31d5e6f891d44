// The client and the console on a cluster from `roost init`, with HTTPS and a tenant's own sign-in key.

import { execFileSync, spawn, spawnSync } from "node:child_process";
import { generateKeyPairSync, randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { BINARY } from "./binary.js";
import { browser } from "./browser.js";
import { test } from "./limited-test.js";

const SITES = ["a", "b", "c", "d", "e"];

/** The first of `count` free ports, below those that the kernel hands to outgoing connections. */
async function freePorts(count: number): Promise<number> {
  const first = randomInt(20_000, 32_000);
  const servers = Array.from({ length: count }, (_, n) => createServer().listen(first + n));
  const binds = await Promise.allSettled(servers.map((server) => once(server, "listening")));
  await Promise.all(servers.map((server) => new Promise((closed) => server.close(closed))));
  return binds.every(({ status }) => status === "fulfilled") ? first : freePorts(count);
}

test("a signed-in user calls and watches over HTTPS, and nobody else does", async (context) => {
  const dir = mkdtempSync(join(tmpdir(), "roost-"));
  const roost = (command: string, ...args: string[]) =>
    execFileSync(BINARY, [command, "--dir", dir, ...args], { encoding: "utf8" }).trim();
  const file = (name: string, text: string) => {
    writeFileSync(join(dir, name), text);
    return join(dir, name);
  };

  const port = await freePorts(2 * SITES.length);
  const sites = SITES.map((name, n) => ({ name, lat: 40 + n / 10, lon: -74 }));
  const list = SITES.map((site, n) => `${site} 127.0.0.1:${port + 2 * n}`).join("\n");
  const topology = file("sites.json", JSON.stringify({ sites }));
  roost("init", "--topology", topology, "--nodes", file("nodes.txt", list));
  const nodes = SITES.map((site) =>
    spawn(BINARY, ["node", "--dir", join(dir, `${site}-0`)], { stdio: "ignore" }),
  );
  const exits = nodes.map((node) => once(node, "exit"));
  context.after(async () => {
    for (const node of nodes) node.kill();
    await Promise.all(exits);
    rmSync(dir, { recursive: true });
  });
  const isHealthy = () => {
    const status = spawnSync(BINARY, ["status", "--dir", dir, "--json"], { encoding: "utf8" });
    return status.status === 0 && JSON.parse(status.stdout).healthy;
  };
  while (!isHealthy()) await setTimeout(100);

  const { publicKey, privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const jwk = JSON.stringify({ ...publicKey.export({ format: "jwk" }), kid: "sign-in" });
  roost("tenant", "set", "larkspur", "--compiled-in", "yes");
  roost("key", "add", "larkspur", file("sign-in.json", jwk));

  // Node reads its extra authorities only as it starts.
  const env = {
    NODE_EXTRA_CA_CERTS: join(dir, "operator/trusted.pem"),
    ROOST_URL: `https://127.0.0.1:${port}`,
    ROOST_TOKEN: roost("token", "server", "shop", "--tenant", "larkspur"),
    SIGN_IN_KEY: privateKey.export({ format: "pem", type: "pkcs8" }).toString(),
  };
  execFileSync(process.execPath, ["build/secure-visit.js"], { env, timeout: 90_000 });

  await context.test("the console opens with an admin token, and no other", async () => {
    // The browser does not know the cluster's own authority.
    const page = await browser.newPage({ ignoreHTTPSErrors: true });
    await page.goto(`${env.ROOST_URL}/console`);
    await page.getByText("An admin token is needed.").waitFor();
    for (const [token, verdict] of [
      [env.ROOST_TOKEN, "That token is not a live admin token."],
      [roost("token", "admin", "olga"), "5 of 5 nodes are up."],
    ] as const) {
      await page.getByLabel("Admin token").fill(token);
      await page.getByRole("button", { name: "Open" }).click();
      await page.getByText(verdict).waitFor();
    }
    await page.getByLabel("Class").fill("register");
    await page.getByLabel("Id", { exact: true }).fill("none");
    await page.getByLabel("Tenant").fill("larkspur");
    await page.getByRole("button", { name: "Show data" }).click();
    await page.getByText("It has no data.").waitFor();
    await page.close();
  });
});
