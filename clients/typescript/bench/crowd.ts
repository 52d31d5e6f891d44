// A crowd that follows a chat, listens to it or attends it, on a fresh local cluster.
//
//   npm run crowd -- ../../target/release/roost --crowd 1000 --rate 2 --bytes 80
//
// Each member has a client of its own, and all share this thread. So the CPU time of one update says
// more about a browser than the delay does.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { Roost } from "../src/index.js";
import { startCluster } from "../src/testing.js";

const TOPOLOGY = fileURLToPath(new URL("../../../../topologies/one-metro.json", import.meta.url));
const ARRIVING_AT_ONCE = 100;
/** After the last is sent. */
const PATIENCE_MS = 10_000;

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    crowd: { type: "string", default: "10" },
    rate: { type: "string", default: "20" },
    bytes: { type: "string", default: "80" },
    seconds: { type: "string", default: "4" },
  },
});
const [size, rate] = [Number(values.crowd), Number(values.rate)];
const count = rate * Number(values.seconds);

assert(positionals[0], "name the roost binary");
const cluster = await startCluster(positionals[0], ["--topology", TOPOLOGY]);
const connect = () => new Roost({ gateways: cluster.nodes.slice(0, 1).map(({ url }) => url) });
const open = () => connect().object("chat", "crowd@nyc1");
const chat = open();

/** It begins with the time. */
const newText = () =>
  `${performance.now().toFixed(2)} ${randomBytes(Number(values.bytes) / 2).toString("hex")}`;

async function gather<Member>(what: string, arrive: (nth: number) => Promise<Member>) {
  const [members, began] = [[] as Member[], performance.now()];
  while (members.length < size) {
    const length = Math.min(ARRIVING_AT_ONCE, size - members.length);
    const arrivals = Array.from({ length }, (_, nth) => arrive(members.length + nth));
    members.push(...(await Promise.all(arrivals)));
  }
  process.stdout.write(`${what} ${size}: in ${(performance.now() - began).toFixed()} ms, `);
  return members;
}

async function timeDelivery(
  what: string,
  arrive: (signal: AbortSignal) => Promise<AsyncIterable<unknown>>,
  say: (text: string) => Promise<unknown>,
): Promise<void> {
  const delays: number[] = [];
  const read = async (texts: AsyncIterable<unknown>) => {
    for await (const text of texts) delays.push(performance.now() - Number.parseFloat(`${text}`));
  };
  const readers = await gather(what, async () => {
    const stop = new AbortController();
    return { stop, done: read(await arrive(stop.signal)) };
  });
  // A follower's socket opens after its first answer.
  await sleep(1000);
  const cpu = process.cpuUsage();
  const send = (_: unknown, nth: number) => sleep((1000 * nth) / rate).then(() => say(newText()));
  await Promise.all(Array.from({ length: count }, send));
  const end = performance.now() + PATIENCE_MS;
  while (delays.length < size * count && performance.now() < end) await sleep(10);
  const { user, system } = process.cpuUsage(cpu);
  for (const { stop } of readers) stop.abort();
  await Promise.all(readers.map(({ done }) => done));
  delays.sort((a, b) => a - b);
  const [p50, p99] = [0.5, 0.99].map((it) => delays[Math.floor(it * delays.length)]?.toFixed(1));
  const [heard, micros] = [(100 * delays.length) / size / count, (user + system) / delays.length];
  console.log(`${heard.toFixed(1)}% after ${p50}/${p99} ms, ${micros.toFixed()} µs of CPU each`);
}

async function follow(signal: AbortSignal) {
  const posts = open().follow("posts", { from: -1 }, { signal });
  await posts.next();
  return (async function* () {
    for await (const { value } of posts) yield (value as { text: string }).text;
  })();
}

try {
  const post = (text: string) => chat.call("post", { user: "ann", text });
  for (let nth = 0; nth < 64; nth++) await post(newText());
  await timeDelivery("follow", follow, post);
  await timeDelivery(
    "listen",
    (signal) => open().listen("typing", { signal }),
    (user) => chat.call("types", { user }),
  );

  const present = async () => (await chat.read("present")).result;
  const visits = await gather("attend", (nth) => open().attend("join", { user: `${nth}` }));
  assert.equal(await present(), size);
  const began = performance.now();
  for (const visit of visits) visit.leave();
  while ((await present()) !== 0) await sleep(10);
  console.log(`gone in ${(performance.now() - began).toFixed()} ms`);
} finally {
  await cluster.stop();
}
