// How many calls one Node process makes through the client, on a fresh local cluster.
//
//   npm run bench -- ../../target/release/roost
//
// Each caller has one call in flight, to registers of its own, so every read has one right answer.

import assert from "node:assert/strict";
import { fileURLToPath } from "node:url";
import { Roost } from "../src/index.js";
import { startCluster } from "../src/testing.js";

const TOPOLOGY = fileURLToPath(new URL("../../../../topologies/one-room.json", import.meta.url));
const CALLERS = [1, 16, 128];
const REGISTERS_PER_CALLER = 4;
const WRITE_SHARE = 0.25;
const VALUE_BYTES = 100;
const WARM_UP_MS = 2_000;
const MEASURED_MS = 5_000;

/** Returns how long each call took. */
async function callFor(roost: Roost, spanMs: number): Promise<number[]> {
  const [suffix, end] = [await roost.mintId(), performance.now() + spanMs];
  const values = new Map<number, string>();
  const latenciesMs: number[] = [];
  for (let began = performance.now(); began < end; began = performance.now()) {
    const index = Math.floor(Math.random() * REGISTERS_PER_CALLER);
    const register = roost.object("register", `${index}-${suffix}`);
    if (Math.random() < WRITE_SHARE) {
      const value = String(latenciesMs.length).padEnd(VALUE_BYTES);
      await register.call("put", { value });
      values.set(index, value);
    } else {
      assert.equal((await register.read("get")).result, values.get(index) ?? null);
    }
    latenciesMs.push(performance.now() - began);
  }
  return latenciesMs;
}

async function measure(roost: Roost, callers: number, spanMs: number): Promise<string> {
  const [began, cpuBefore] = [performance.now(), process.cpuUsage()];
  const each = await Promise.all(Array.from({ length: callers }, () => callFor(roost, spanMs)));
  const [seconds, cpu] = [(performance.now() - began) / 1000, process.cpuUsage(cpuBefore)];
  const sorted = each.flat().sort((a, b) => a - b);
  const quantile = (share: number) => sorted[Math.floor(sorted.length * share)]?.toFixed(2);
  return [
    `${callers} in flight: ${Math.round(sorted.length / seconds)} requests/s`,
    `p50 ${quantile(0.5)} ms`,
    `p99 ${quantile(0.99)} ms`,
    `${Math.round((cpu.user + cpu.system) / sorted.length)} µs of the client's CPU each`,
  ].join(", ");
}

const binary = process.argv[2];
assert(binary, "name the roost binary");
const cluster = await startCluster(binary, ["--topology", TOPOLOGY]);
try {
  const roost = new Roost({ gateways: cluster.nodes.map(({ url }) => url) });
  await measure(roost, Math.max(...CALLERS), WARM_UP_MS);
  for (const callers of CALLERS) console.log(await measure(roost, callers, MEASURED_MS));
} finally {
  await cluster.stop();
}
