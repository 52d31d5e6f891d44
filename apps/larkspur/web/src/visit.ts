// Who is visiting which sale, and through which site. Each tab is its own buyer.

import { type Answer, Roost } from "roost-client";
import type { Api } from "./api.js";
import { SEAT_COUNT } from "./hall.js";
import { Memory } from "./memory.js";
import { element, say } from "./page.js";

export interface Visit {
  roost: Roost<Api>;
  sale: string;
  buyer: string;
  memory: Memory;
  terms: { takes_cards: boolean; seat_price_cents: number };
}

interface Cluster {
  nodes: { site: string; url: string }[];
}

const BIRDS = ["wren", "finch", "swift", "robin", "heron", "plover", "linnet", "kestrel"];

export async function beginVisit(): Promise<Visit> {
  const query = new URLSearchParams(location.search);
  const sale = query.get("sale") || "night-herons";
  const buyer = query.get("buyer") || sessionStorage.getItem("buyer") || randomName();
  sessionStorage.setItem("buyer", buyer);
  say("buyer", buyer);
  const memory = new Memory(sale, buyer);

  const opening = JSON.stringify({ seats: SEAT_COUNT, admitted_per_second: 2 });
  const [terms, { nodes }] = await Promise.all([
    fetchJson<Visit["terms"]>("/shop/terms"),
    fetchJson<Cluster>("/v1/cluster"),
    fetchJson(`/shop/sales/${encodeURIComponent(sale)}`, { method: "POST", body: opening }),
  ]);
  offerSites(nodes, new URLSearchParams({ sale, buyer }), memory);
  const gateways = [...new Set([location.origin, ...nodes.map(({ url }) => url)])];
  return { roost: new Roost<Api>({ gateways }), sale, buyer, memory, terms };
}

/** Shows how long a write took, and which site's object answered it. */
export async function timed<A extends Answer>(write: Promise<A>): Promise<A> {
  const start = performance.now();
  const answer = await write;
  say("pulse", `Durable in ${Math.round(performance.now() - start)} ms at ${answer.owner}`);
  element("pulse").hidden = false;
  return answer;
}

function offerSites(nodes: Cluster["nodes"], query: URLSearchParams, memory: Memory): void {
  const sites = element<HTMLSelectElement>("site");
  const { port } = location;
  sites.append(
    ...nodes.map(({ site, url }) => new Option(site, url, false, new URL(url).port === port)),
  );
  // The Back button must not lead to this site's memory, which is about to fall behind.
  sites.onchange = () => location.replace(`${sites.value}/?${query}${memory.asFragment}`);
}

async function fetchJson<Body>(path: string, init?: RequestInit): Promise<Body> {
  const response = await fetch(path, init);
  const body = await response.json();
  if (!response.ok) throw new Error(body.detail);
  return body;
}

function randomName(): string {
  const pick = (count: number) => Math.floor(Math.random() * count);
  return `${BIRDS[pick(BIRDS.length)]}${100 + pick(900)}`;
}
