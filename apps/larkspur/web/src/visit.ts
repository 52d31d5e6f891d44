// Who is visiting which sale, and through which site.

import { type Answer, Roost, RoostError } from "roost-client";
import type { Api, Counts, Terms } from "./api.js";
import { identify, introduce, newName, shortName } from "./buyer.js";
import { SEAT_COUNT } from "./hall.js";
import { Memory } from "./memory.js";
import { element, say, sleep } from "./page.js";
import { type Entrance, offerSites } from "./sites.js";

export interface Visit {
  roost: Roost<Api>;
  sale: string;
  buyer: string;
  memory: Memory;
  terms: Terms;
  /** The cluster's time, by which holds end. The browser's clock may be far from it. */
  now: () => number;
}

const RETRY_PAUSE_MS = 1_000;
/** A node answers within five seconds. */
const FETCH_PATIENCE_MS = 8_000;

/** Another try may do better. */
class Outage extends Error {}

export async function beginVisit(): Promise<Visit> {
  const sale = new URLSearchParams(location.search).get("sale") || "night-herons";
  const buyer = identify();
  say("buyer", shortName(buyer));
  const memory = new Memory(sale, buyer);

  const [{ nodes }, headers] = await untilOpen(() =>
    fetchJson<{ nodes: Entrance[] }>("/v1/cluster", (it) => Array.isArray(it?.nodes)),
  );
  // A node that has yet to find the time says zero.
  const aheadMs = (Number(headers.get("roost-time")) || Date.now()) - Date.now();
  const gateways = [...new Set([location.origin, ...nodes.map(({ url }) => url)])];
  const roost = new Roost<Api>({ gateways });
  element("another").onclick = () => {
    const query = new URLSearchParams({ sale, buyer: newName() });
    open(new URL(`/?${query}`, roost.gateway), "_blank", "noopener");
  };
  const leaveFor = (url: string) => {
    const query = new URLSearchParams({ sale, ...introduce(buyer) });
    location.replace(`${url}/?${query}${memory.takeAlong()}`);
  };
  void offerSites(nodes, () => roost.gateway, leaveFor);

  const body = JSON.stringify({ seats: SEAT_COUNT, admitted_per_second: 2 });
  const [[terms]] = await untilOpen((tries) => {
    const shop = `${gateways[tries % gateways.length]}/shop`;
    return Promise.all([
      fetchJson<Terms>(`${shop}/terms`, (it) => it?.seat_price_cents !== undefined),
      fetchJson<Counts>(
        `${shop}/sales/${encodeURIComponent(sale)}`,
        (it) => it?.free !== undefined,
        {
          method: "POST",
          body,
        },
      ),
    ]);
  });
  return { roost, sale, buyer, memory, terms, now: () => Date.now() + aheadMs };
}

/** Repeats a step of entering the shop for as long as an outage lasts. */
export async function untilOpen<Result>(step: (tries: number) => Promise<Result>): Promise<Result> {
  for (let tries = 0; ; tries++) {
    try {
      return await step(tries);
    } catch (error) {
      if (!(error instanceof Outage || (error instanceof RoostError && error.retryable)))
        throw error;
    }
    say("place", "The shop cannot be reached. Trying again…");
    await sleep(RETRY_PAUSE_MS * (1 + Math.random()));
  }
}

/** Shows how long a write took, and which site's object answered it. */
export async function timed<A extends Answer>(write: Promise<A>): Promise<A> {
  const start = performance.now();
  const answer = await write;
  say("pulse", `Durable in ${Math.round(performance.now() - start)} ms at ${answer.owner}`);
  element("pulse").hidden = false;
  return answer;
}

async function fetchJson<Body>(
  url: string,
  isNodes: (body: Partial<Body> | null) => boolean,
  init?: RequestInit,
): Promise<[Body, Headers]> {
  const lost = () => Promise.reject(new Outage());
  const signal = AbortSignal.timeout(FETCH_PATIENCE_MS);
  const response = await fetch(url, { ...init, signal }).catch(lost);
  const body = await response.json().catch(lost);
  if (response.ok && isNodes(body)) return [body, response.headers];
  // Anything else is passing, or is a proxy's own.
  throw body?.retryable === false ? new Error(body.detail) : new Outage();
}
