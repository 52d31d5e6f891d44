// Orders gateways by how soon they answer, for a client that does not know where it is.

import { baseUrl } from "./gateways.js";
import { type Fetch, Http } from "./http.js";

/** Each one that is asked costs it a new connection, and a crowd of browsers may ask at once. */
const MAX_GATEWAYS = 32;
const GIVE_UP_AFTER_MS = 2_000;
/** Once one has been timed, the others get as long again, and at least this. */
const MIN_GRACE_MS = 50;

/**
 * The same URLs, nearest first. It waits little longer than the nearest takes. Those that have not
 * answered by then come last, in the order given.
 */
export async function nearestFirst(
  urls: string[],
  options: { fetch?: Fetch } = {},
): Promise<string[]> {
  if (urls.length > MAX_GATEWAYS) {
    throw new RangeError(`give at most ${MAX_GATEWAYS} gateways, such as one for each metro`);
  }
  const [bases, http, asking] = [urls.map(baseUrl), new Http(options.fetch), new AbortController()];
  if (urls.length < 2) return [...urls];

  const began = performance.now();
  const ranked = urls.map((url) => ({ url, roundTripMs: Number.MAX_VALUE }));
  const timers: ReturnType<typeof setTimeout>[] = [];
  await new Promise((end) => {
    timers.push(setTimeout(end, GIVE_UP_AFTER_MS));
    const probes = ranked.map(async (gateway, nth) => {
      // The first also pays for a name's lookup and a handshake, which later calls do not.
      for (let probe = 0; probe < 2; probe++) {
        const tookMs = await time(http, bases[nth] as string, asking.signal);
        gateway.roundTripMs = Math.min(gateway.roundTripMs, tookMs);
      }
      timers.push(setTimeout(end, Math.max(MIN_GRACE_MS, performance.now() - began)));
    });
    void Promise.allSettled(probes).then(end);
  });
  asking.abort();
  for (const timer of timers) clearTimeout(timer);
  return ranked.sort((a, b) => a.roundTripMs - b.roundTripMs).map(({ url }) => url);
}

/** Unlike `/healthz`, this path keeps no call at the node waiting. */
async function time(http: Http, gateway: string, signal: AbortSignal): Promise<number> {
  const began = performance.now();
  const response = await http.fetch(`${gateway}/v1/time`, { signal });
  const isNodes = response.ok && (await response.text()) === "{}";
  if (!isNodes) throw new Error("no node has answered");
  return performance.now() - began;
}
