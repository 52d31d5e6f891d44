// The CPU time of one call, in this process and at its gateway, by size. Linux only.
//
//   npm run bench -- ../../target/release/roost    on a fresh local cluster
//   npm run bench -- --url URL --pid PID           on a node that runs here; ROOST_TOKEN if needed
//
// `--fetch` keeps every call on HTTP. Each caller has one call in flight to a register of its own,
// and checks what it reads.

import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { Roost } from "../src/index.js";
import { startCluster } from "../src/testing.js";

const TOPOLOGY = fileURLToPath(new URL("../../../../topologies/one-room.json", import.meta.url));
/** Calls in flight, and about how long the value is as JSON. */
const CASES = [
  [64, 100],
  [1, 100],
  [8, 5_000],
  [8, 100_000],
] as const;
const WARM_UP_MS = 1_000;
const MEASURED_MS = 1_500;

/** Returns how many calls were made. */
async function callFor(calls: (() => Promise<unknown>)[], spanMs: number): Promise<number> {
  const end = performance.now() + spanMs;
  let count = 0;
  const repeat = async (call: () => Promise<unknown>) => {
    for (; performance.now() < end; count++) await call();
  };
  await Promise.all(calls.map(repeat));
  return count;
}

/** Of all the threads that the process has now. */
function cpuMicros(pid: number): number {
  const nanos = (thread: string) =>
    Number.parseInt(readFileSync(`/proc/${pid}/task/${thread}/schedstat`, "utf8"), 10);
  return readdirSync(`/proc/${pid}/task`).reduce((sum, thread) => sum + nanos(thread) / 1000, 0);
}

async function measure(roost: Roost, pid: number, callers: number, bytes: number): Promise<void> {
  const suffix = await roost.mintId();
  const row = (_: unknown, seat: number) => ({ note: String(seat).padStart(80), seat });
  const value = Array.from({ length: Math.ceil(bytes / 100) }, row);
  const register = (caller: number) => roost.object("register", `${caller}-${suffix}`);
  const kinds = {
    Write: (caller: number) => register(caller).call("put", { value }),
    Read: async (caller: number) => {
      assert.equal(((await register(caller).read("get")).result as []).length, value.length);
    },
  };
  for (const [kind, call] of Object.entries(kinds)) {
    const calls = Array.from({ length: callers }, (_, caller) => () => call(caller));
    await callFor(calls, WARM_UP_MS);
    const [ours, its] = [cpuMicros(process.pid), cpuMicros(pid)];
    const count = await callFor(calls, MEASURED_MS);
    const each = (pid: number, before: number) => ((cpuMicros(pid) - before) / count).toFixed(1);
    const cost = `client ${each(process.pid, ours)}µs, gateway ${each(pid, its)}µs`;
    console.log(`${kind} of ${bytes} bytes, ${callers} in flight: ${cost}`);
  }
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { url: { type: "string" }, pid: { type: "string" }, fetch: { type: "boolean" } },
});
const [binary] = positionals;
const cluster = binary ? await startCluster(binary, ["--topology", TOPOLOGY]) : undefined;
try {
  const { url, pid } = cluster?.nodes[0] ?? values;
  assert(url && pid, "name the roost binary, or a node's --url and --pid");
  const roost = new Roost({
    gateways: [url],
    token: process.env.ROOST_TOKEN,
    ...(values.fetch && { fetch }),
  });
  for (const [callers, bytes] of CASES) await measure(roost, Number(pid), callers, bytes);
} finally {
  await cluster?.stop();
}
