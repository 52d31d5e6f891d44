// The console: asks every node what it is doing, and shows the answers. The browser does the
// gathering, so watching costs each node one small request a round and no node more than another.

import { showData } from "./data.js";
import { WorldMap } from "./map.js";

/**
 * @typedef {import("./map.js").Site} Site
 * @typedef {{name: string, site: string, url: string}} ClusterNode
 * @typedef {{nodes: ClusterNode[], topology: {sites: import("./map.js").Place[]}}} Cluster
 * @typedef {{healthy: boolean, region?: string,
 *   turns: number, writes: number, moves: number, shed: number,
 *   hot_objects: {tenant: string, class: string, id: string, turns: number}[],
 *   slow_links: {to: string, state: string, expected_ms: number}[]}} Activity
 * @typedef {ClusterNode & {activity: Activity | null}} Reading
 */

const PAUSE_MS = 500;
const PATIENCE_MS = 5000;
const REACH_PAUSE_MS = 3000;
const CALLS_AT_ONCE = 100;
const ROUNDS_PER_LISTING = 10;
const MAX_OBJECTS = 8;
const MAX_ROWS = 12;
const MAX_NAMES = 8;
const ALWAYS_REFUSED = "/v1/objects/-/-/-/-";

/** Kept only in memory, so it ends with the page. */
let token = "";
/** Where each object was when it was last among its node's hottest. @type {Map<string, string>} */
let lastSites = new Map();
/** @type {string[][]} */
let moves = [];
/** @type {Reading[]} */
let latestReadings = [];
/** Between regions that serve, each named by one site. @type {{from: string, to: string}[]} */
let cuts = [];
let stoppedShards = 0;

/** @param {string} id */
const element = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
/** @param {number} count */
const figure = (count) => count.toLocaleString("en");
const map = new WorldMap();

/** @param {number} ms */
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** @param {string} url @param {RequestInit} options */
function send(url, options = {}) {
  const headers = new Headers(token ? { authorization: `Bearer ${token}` } : {});
  const signal = AbortSignal.timeout(PATIENCE_MS);
  return fetch(url, { ...options, headers, signal, redirect: "error" }).catch(() => null);
}

/** Whether it has the form of a node's error. @param {Response} reply */
async function isProblem(reply) {
  const copy = reply.clone();
  const body = await copy.json().catch(() => null);
  return ["code", "detail", "retryable", "outcome"].every((name) => body?.[name] !== undefined);
}

/**
 * Null unless a node has answered, since a proxy may answer in its place with any status.
 * @param {string} url @param {RequestInit} options
 */
async function ask(url, options = {}) {
  const reply = await send(url, options);
  if (!reply?.ok) return reply && (await isProblem(reply)) ? reply : null;
  if (reply.headers.has("roost-time")) return reply;
  // A proxy that drops the header drops it from a node's refusal too.
  const refusal = await send(url.replace(/\/v1\/admin\/.*|\/v1\/cluster$/, ALWAYS_REFUSED));
  return refusal && !refusal.headers.has("roost-time") && (await isProblem(refusal)) ? reply : null;
}

/** Resolves once the operator has given a token. @param {string} why */
function signIn(why) {
  const form = /** @type {HTMLFormElement} */ (element("sign-in"));
  announce("degraded", why);
  form.hidden = false;
  return new Promise((resolve) => {
    form.onsubmit = (event) => {
      event.preventDefault();
      token = String(new FormData(form).get("token")).replace(/[^\w.-]/g, "");
      form.reset();
      form.hidden = true;
      resolve(null);
    };
  });
}

/** Null if the node that served the page does not answer. @returns {Promise<Cluster | null>} */
async function describeCluster() {
  for (;;) {
    const admin = await ask("/v1/admin/node");
    if (admin?.status !== 401 && admin?.status !== 403) {
      const reply = await ask("/v1/cluster");
      return reply?.ok ? reply.json().catch(() => null) : null;
    }
    await signIn(token ? "That token is not a live admin token." : "An admin token is needed.");
  }
}

/** @param {ClusterNode[]} nodes @returns {Promise<Reading[]>} */
async function readAll(nodes) {
  const waiting = nodes.values();
  /** @type {Reading[]} */
  const readings = [];
  const read = async () => {
    for (const node of waiting) {
      const reply = await ask(`${node.url}/v1/admin/activity`);
      readings.push({ ...node, activity: reply?.ok ? await reply.json().catch(() => null) : null });
    }
  };
  await Promise.all(Array.from({ length: CALLS_AT_ONCE }, read));
  return readings;
}

/** One node of each region calls every other's site. @param {Reading[]} readings */
async function findCuts(readings) {
  const healthy = readings.filter(({ activity }) => activity?.healthy && activity.region);
  healthy.sort((a, b) => b.name.localeCompare(a.name));
  const speakers = [...new Map(healthy.map((node) => [node.activity?.region, node])).values()];
  const body = JSON.stringify(speakers.map(({ site }) => site));
  const answers = speakers.map(async ({ site, url }) => {
    const reply = await ask(`${url}/v1/admin/reach`, { method: "POST", body });
    /** @type {string[]} */
    const unreached = reply?.ok ? await reply.json().catch(() => []) : [];
    return unreached.map((to) => ({ from: site, to }));
  });
  return (await Promise.all(answers)).flat();
}

/**
 * Those that no member which answers says can commit. A node's report is large, so it is asked for
 * only in a cluster that has some trouble.
 * @param {Reading[]} readings
 */
async function countStoppedShards(readings) {
  if (healthOf(readings) === "up") return 0;
  /** @type {{shard: number, serving: boolean, awaits_anchor: boolean}[][]} */
  const lists = await Promise.all(
    readings.map(async ({ url, activity }) => {
      const reply = activity && (await ask(`${url}/v1/admin/node`));
      return (reply?.ok && (await reply.json().catch(() => null))?.status.shards) || [];
    }),
  );
  const members = lists.flat().filter((member) => !member.awaits_anchor);
  const stopped = new Set(members.map(({ shard }) => shard));
  for (const { shard, serving } of members) if (serving) stopped.delete(shard);
  return stopped.size;
}

/** Apart from the rounds, since a cut takes seconds to show. */
async function watchOutages() {
  for (;;) {
    if (!document.hidden) {
      [cuts, stoppedShards] = await Promise.all([
        findCuts(latestReadings),
        countStoppedShards(latestReadings),
      ]);
    }
    await sleep(REACH_PAUSE_MS);
  }
}

/** Empty if there are no names. @param {string} label @param {string[]} names */
function listing(label, names) {
  const more = names.length > MAX_NAMES ? ` and ${names.length - MAX_NAMES} more` : "";
  return names.length ? ` ${label}: ${names.sort().slice(0, MAX_NAMES).join(", ")}${more}.` : "";
}

/** @param {Reading[]} readings @param {"turns" | "writes" | "moves" | "shed"} rate */
function total(readings, rate) {
  return readings.reduce((sum, { activity }) => sum + (activity?.[rate] ?? 0), 0);
}

/** @param {Reading[]} readings @returns {Site["health"]} */
function healthOf(readings) {
  if (readings.every(({ activity }) => activity?.healthy)) return "up";
  return readings.some(({ activity }) => activity) ? "degraded" : "down";
}

/** @param {string} health @param {string} text */
function announce(health, text) {
  Object.assign(element("verdict"), { className: health, textContent: text });
}

/** Ids are users' text, so cells are only ever set as text. @param {string} id @param {string[][]} rows */
function fill(id, rows) {
  const body = /** @type {HTMLTableSectionElement} */ (element(id));
  body.replaceChildren();
  for (const cells of rows.slice(0, MAX_ROWS)) {
    const row = body.insertRow();
    for (const cell of cells) row.insertCell().textContent = cell;
  }
}

/** @param {Reading[]} readings */
function showTotals(readings) {
  const up = readings.filter(({ activity }) => activity?.healthy).length;
  const health = healthOf(readings);
  const hint = health === "down" ? " Is this page open at a node’s own URL?" : "";
  const down = readings.flatMap(({ name, activity }) => (activity ? [] : [name]));
  const unwell = readings.flatMap(({ name, activity }) =>
    activity?.healthy === false ? [name] : [],
  );
  const ways = cuts.map(({ from, to }) => `${from} to ${to}`);
  const troubles =
    listing("Down", down) + listing("Not healthy", unwell) + listing("Calls fail from", ways);
  const stopped = stoppedShards
    ? ` Shards that have stopped: ${figure(stoppedShards)}. \`roost status\` says why.`
    : "";
  announce(
    stopped ? "down" : health === "up" && cuts.length ? "degraded" : health,
    `${up} of ${readings.length} nodes are up.${troubles}${stopped}${hint}`,
  );
  for (const rate of /** @type {const} */ (["turns", "writes", "moves", "shed"])) {
    element(rate).textContent = figure(total(readings, rate));
  }
}

/** @param {Cluster} cluster @param {Reading[]} readings */
function showSites(cluster, readings) {
  const sites = cluster.topology.sites.flatMap((place) => {
    const own = readings.filter(({ site }) => site === place.name);
    return own.length ? [{ ...place, health: healthOf(own), turns: total(own, "turns") }] : [];
  });
  map.showSites(sites);
  sites.sort((a, b) => Number(a.health === "up") - Number(b.health === "up") || b.turns - a.turns);
  fill(
    "site-rows",
    sites.map(({ name, health, turns }) => [name, health, figure(turns)]),
  );
}

/** @param {Reading[]} readings */
function showObjects(readings) {
  const objects = readings.flatMap(({ site, activity }) =>
    (activity?.hot_objects ?? []).map(({ tenant, class: kind, id, turns }) => {
      const name = `${tenant === "default" ? "" : `${tenant}/`}${kind}/${id}`;
      return { name, site, turns, parts: { tenant, class: kind, id } };
    }),
  );
  // In mid-move two sites may report an object. The busier is where it is.
  objects.sort((a, b) => a.turns - b.turns);
  const latest = [...new Map(objects.map((object) => [object.name, object])).values()];
  latest.sort((a, b) => b.turns - a.turns);
  for (const { name, site } of latest) {
    const from = lastSites.get(name) ?? site;
    if (from !== site)
      moves.unshift([name, `${from} → ${site}`, new Date().toLocaleTimeString("en-GB")]);
  }
  // An object that has just arrived takes a few rounds to be hot again.
  const remembered = [...lastSites].slice(-10_000);
  lastSites = new Map([
    ...remembered,
    ...latest.map(({ name, site }) => /** @type {const} */ ([name, site])),
  ]);
  moves = moves.slice(0, MAX_OBJECTS);

  const hottest = latest.slice(0, MAX_OBJECTS);
  map.showObjects(hottest);
  fill(
    "hot-rows",
    hottest.map(({ name, site, turns }, rank) => [`${rank + 1}. ${name}`, site, figure(turns)]),
  );
  hottest.forEach(({ parts }, rank) => {
    // The row may be replaced before a click would end.
    element("hot-rows").children[rank]?.addEventListener("pointerup", () => lookUp(parts));
  });
  fill("move-rows", moves);
}

/** @param {Reading[]} readings */
function showLinks(readings) {
  const links = readings.flatMap(({ site, activity }) =>
    (activity?.slow_links ?? []).map((link) => ({ ...link, from: site })),
  );
  map.showLinks(links);
  fill(
    "link-rows",
    links.map((it) => [`${it.from}:${it.to}`, it.state, it.expected_ms.toFixed(1)]),
  );
}

/** @param {import("./data.js").Name} name */
function lookUp(name) {
  const up = latestReadings.filter(({ activity }) => activity);
  void showData(name, up, ask);
}

element("look-up").onsubmit = (event) => {
  event.preventDefault();
  const form = new FormData(/** @type {HTMLFormElement} */ (event.target));
  lookUp(/** @type {import("./data.js").Name} */ (Object.fromEntries(form)));
};

/** @type {Cluster | null} */
let cluster = null;
void watchOutages();
for (let round = 0; ; round++) {
  // With the last listing the page carries on, even if its own node is the one that died.
  if (!cluster || round % ROUNDS_PER_LISTING === 0) cluster = (await describeCluster()) ?? cluster;
  if (cluster && !document.hidden) {
    const readings = await readAll(cluster.nodes);
    latestReadings = readings;
    showTotals(readings);
    showSites(cluster, readings);
    showObjects(readings);
    showLinks(readings);
  }
  await sleep(PAUSE_MS);
}
