// Who is buying at which sale, and the warning beside Buy while the shop is out of reach.

import { nearestFirst, Roost, RoostError, type WatchOptions } from "roost-client";
import type { Api } from "./api.js";
import { element } from "./document.js";

/** The nodes' URLs. The page's build fills them in. */
declare const GATEWAYS: string[];

const PAUSE_MS = 1_000;

// `roost dev` asks for no token. In production, pass the user's as `token`, and take `buyer` from it.
// Until they have signed in, a client with no token can watch the hall's chart.
export const roost = new Roost<Api>({ gateways: await nearestFirst(GATEWAYS), timeoutMs: 8_000 });
sessionStorage.buyer ??= crypto.randomUUID();
export const buyer: string = sessionStorage.buyer;
export const sale = new URLSearchParams(location.search).get("sale") || "night-herons";

/** The watches and calls that are waiting for the shop. */
const troubles = new Set<symbol>();

function note(trouble: symbol, isFailing: boolean): void {
  if (isFailing) troubles.add(trouble);
  else troubles.delete(trouble);
  element("outage").hidden = troubles.size === 0;
}

/** Gives each result of a watch, and warns for as long as the last may be out of date. */
export async function* resultsOf<Result>(
  watch: (options: WatchOptions) => AsyncIterable<{ result: Result }>,
): AsyncGenerator<Result> {
  const trouble = Symbol();
  try {
    const answers = watch({ onStatus: (status) => note(trouble, status !== "current") });
    for await (const { result } of answers) yield result;
  } finally {
    note(trouble, false);
  }
}

export function isOutage(error: unknown): boolean {
  return error instanceof RoostError && error.retryable;
}

/** Outlasts any outage. The call may take effect more than once, so that must do no harm. */
export async function untilAnswered<Result>(call: () => Promise<Result>): Promise<Result> {
  const trouble = Symbol();
  try {
    for (;;) {
      try {
        return await call();
      } catch (error) {
        if (!isOutage(error)) throw error;
      }
      note(trouble, true);
      await new Promise((resolve) => setTimeout(resolve, PAUSE_MS * (1 + Math.random())));
    }
  } finally {
    note(trouble, false);
  }
}
