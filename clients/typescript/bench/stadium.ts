// The buyers of `roost bench stadium`, each with a client of its own, on a fresh local cluster.
//
//   npm run stadium -- ../../target/release/roost --buyers 1000 --seconds 10 --sites 30
//
// They arrive within a second, join one queue, and watch their place and the counts. Once admitted
// each picks a seat from the chart, holds it and buys it. Midway the queue's site is killed.
// It fails unless every answer fits all the others.

import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { Roost } from "../src/index.js";
import { type DevNode, startCluster } from "../src/testing.js";

const RUSH_MS = 1_000;
const THOUGHT_MS = 200;
const ADMIT_EVERY_MS = 100;
/** The part of the run over which everybody is admitted. */
const ADMITTING = 0.7;

type Counts = { free: number; held: number; sold: number };
type Place = { position: number; admitted: boolean };
type Versioned = { version: number };

/** All that the buyers were told. */
class Transcript {
  readonly waits = new Map<string, number[]>();
  readonly positions: number[] = [];
  /** Each with the number that it left admitted. */
  readonly admissions: (Versioned & { total: number })[] = [];
  readonly places: (Versioned & Place)[] = [];
  readonly sales: (Versioned & { seat: number; buyer: string })[] = [];
  readonly holds: (Versioned & { seat: number })[] = [];
  readonly counts = new Map<number, Counts>();
  readonly charts = new Map<number, string>();

  async time<T>(what: string, step: Promise<T>, since = performance.now()): Promise<T> {
    const outcome = await step;
    if (!this.waits.has(what)) this.waits.set(what, []);
    this.waits.get(what)?.push(performance.now() - since);
    return outcome;
  }

  check(buyers: number): void {
    assert.deepEqual(
      [...this.positions].sort((a, b) => a - b),
      [...Array(buyers).keys()],
    );
    for (const { version, position, admitted } of this.places) {
      const isIn = this.admissions.some((it) => it.version <= version && it.total > position);
      assert.equal(admitted, isIn, `position ${position} at version ${version}`);
    }
    const upTo = <T extends Versioned>(all: T[], at: number) =>
      all.filter((it) => it.version <= at);
    for (const [version, counts] of this.counts) {
      const [taken, sold] = [upTo(this.holds, version).length, upTo(this.sales, version).length];
      assert.deepEqual(counts, { free: buyers - taken, held: taken - sold, sold });
    }
    for (const [version, chart] of this.charts) {
      const letters = Array(buyers).fill(".");
      for (const { seat } of upTo(this.holds, version)) letters[seat] = "h";
      for (const { seat } of upTo(this.sales, version)) letters[seat] = "s";
      assert.equal(chart, letters.join(""));
    }
  }
}

/** One version has one answer. */
function remember<T>(answers: Map<number, T>, version: number, result: T): void {
  if (answers.has(version)) assert.deepEqual(result, answers.get(version));
  answers.set(version, result);
}

async function watchCounts(roost: Roost, told: Transcript, signal: AbortSignal): Promise<void> {
  let last = -1;
  try {
    for await (const { result, version } of hallOf(roost).watch("counts", {}, { signal })) {
      assert(version > last, "a watch went back");
      last = version;
      remember(told.counts, version, result as Counts);
    }
  } catch (error) {
    if (error !== signal.reason) throw error;
  }
}

async function holdSeat(roost: Roost, told: Transcript, buyer: string): Promise<number> {
  for await (const { result, version } of hallOf(roost).watch("chart")) {
    const chart = result as string;
    remember(told.charts, version, chart);
    const later = chart.indexOf(".", Math.random() * chart.length);
    const seat = later < 0 ? chart.indexOf(".") : later;
    const args = { buyer, seats: [seat], ttl_ms: 86_400_000 };
    const hold = await told.time("a hold", hallOf(roost).attempt("hold", args));
    if (hold.ok) {
      told.holds.push({ version: hold.version, seat });
      return seat;
    }
    assert.equal(hold.code, "taken");
  }
  assert.fail("a watch ended");
}

async function shop(roost: Roost, told: Transcript, buyer: string, due: number): Promise<void> {
  const join = await told.time("a join", queueOf(roost).call("join", { buyer }), due);
  told.positions.push(join.result as number);
  for await (const { result, version } of queueOf(roost).watch("position", { buyer })) {
    const place = result as Place;
    assert.equal(place.position, join.result);
    told.places.push({ version, ...place });
    if (place.admitted) break;
  }
  const seat = await holdSeat(roost, told, buyer);
  await sleep(THOUGHT_MS);
  const sale = await told.time("a purchase", hallOf(roost).call("buy", { buyer, seats: [seat] }));
  told.sales.push({ version: sale.version, seat, buyer });
}

async function attend(gateways: string[], told: Transcript, buyer: string): Promise<void> {
  const due = performance.now() + Math.random() * RUSH_MS;
  await sleep(due - performance.now());
  const [roost, leaving] = [new Roost({ gateways }), new AbortController()];
  const visit = shop(roost, told, buyer, due).finally(() => leaving.abort());
  await Promise.all([visit, watchCounts(roost, told, leaving.signal)]);
}

async function admitAll(door: Roost, told: Transcript, buyers: number, ms: number): Promise<void> {
  const count = Math.ceil((buyers * ADMIT_EVERY_MS) / ms);
  for (let total = 0; total < buyers; ) {
    const [{ result, version }] = await Promise.all([
      queueOf(door).call("admit", { count }),
      sleep(ADMIT_EVERY_MS),
    ]);
    total = result as number;
    told.admissions.push({ version, total });
  }
}

async function loseOwner(door: Roost, nodes: DevNode[], afterMs: number): Promise<void> {
  await sleep(afterMs);
  const { owner } = await queueOf(door).read("progress");
  for (const node of nodes) if (node.site === owner) process.kill(node.pid, "SIGKILL");
  console.log(`${owner}, which owned the queue, was killed`);
}

/** A node's own URL, and then those of its metro. */
function gatewaysAt(node: DevNode, nodes: DevNode[]): string[] {
  const others = nodes.filter((other) => other !== node && metroOf(other) === metroOf(node));
  return [node, ...others].map(({ url }) => url);
}

const metroOf = ({ site }: DevNode) => site.replace(/\d+$/, "");
const hallOf = (roost: Roost) => roost.object("seatmap", "hall");
const queueOf = (roost: Roost) => roost.object("queue", "gate");

async function sell(nodes: DevNode[], buyers: number, ms: number): Promise<void> {
  const [home] = nodes;
  assert(home);
  const [door, told] = [new Roost({ gateways: gatewaysAt(home, nodes) }), new Transcript()];
  await hallOf(door).call("create", { seats: buyers });
  const arrive = (buyer: number) => {
    const near = nodes.filter((node) => (metroOf(node) === metroOf(home)) === (buyer % 2 === 0));
    const node = near[(buyer >> 1) % near.length] ?? home;
    return attend(gatewaysAt(node, nodes), told, String(buyer));
  };
  const [began, cpuBefore] = [performance.now(), process.cpuUsage()];
  await Promise.all([
    ...Array.from({ length: buyers }, (_, buyer) => arrive(buyer)),
    admitAll(door, told, buyers, ms * ADMITTING),
    loseOwner(door, nodes, ms / 2),
  ]);
  const [tookMs, { user, system }] = [performance.now() - began, process.cpuUsage(cpuBefore)];

  told.check(buyers);
  const sales = told.sales.map(({ seat, buyer }) => ({ seat, buyer }));
  sales.sort((a, b) => a.seat - b.seat);
  assert.deepEqual((await hallOf(door).read("sold")).result, sales);
  for (const [what, waits] of told.waits) {
    waits.sort((a, b) => a - b);
    const at = (share: number) => waits[Math.ceil(waits.length * share) - 1]?.toFixed(0);
    console.log(`ms until ${what}: p50 ${at(0.5)}, p99 ${at(0.99)}, worst ${at(1)}`);
  }
  const cpu = `${((user + system) / 1e3 / buyers).toFixed(1)} ms of this process's CPU for each`;
  console.log(`${buyers} seats sold in ${(tookMs / 1e3).toFixed(1)} s, at ${cpu}; no wrong answer`);
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    buyers: { type: "string", default: "500" },
    seconds: { type: "string", default: "10" },
    sites: { type: "string", default: "10" },
  },
});
const [[binary], buyers, seconds] = [positionals, Number(values.buyers), Number(values.seconds)];
assert(binary, "name the roost binary");
assert(Number.isInteger(buyers) && buyers > 0 && buyers <= 10_000, "--buyers is 1 to 10,000");
assert(seconds > 0, "--seconds must be a positive number");
const topology = new URL(`../../../../topologies/world-${values.sites}.json`, import.meta.url);
const cluster = await startCluster(binary, ["--topology", fileURLToPath(topology)]);
try {
  await sell(cluster.nodes, buyers, seconds * 1e3);
} finally {
  await cluster.stop();
}
