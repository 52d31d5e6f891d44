// A request to one of the app's routes. One that may write has a key and a stamp, as a call has, so it
// is as safe to send again. What its handler has seen joins the session.

import { afterDoubt, foreign, RoostError } from "./answer.js";
import { headOf, SMALL_WRITE_LENGTH } from "./call.js";
import { optional, optionalText, optionsOf, textOf } from "./inputs.js";
import { writeJson } from "./json.js";
import type { Connection } from "./object.js";
import { randomText } from "./random.js";
import type { Request } from "./request.js";
import { traced } from "./trace.js";

/** `fetch` resolves or drops these, even an escaped dot, and so would ask for another path. */
const CHANGED_BY_URLS = /^[^?]*(?:[\\\t\n\r]|\/(?:\.|%2e){1,2}(?:[/?]|$))/i;

export interface RouteOptions {
  /** `GET` by default, or `POST` if there is a body. */
  method?: string;
  headers?: RequestInit["headers"];
  /** It is read whole before the first attempt. */
  body?: RequestInit["body"];
  /** A body to send as JSON. */
  json?: unknown;
  /** Your own idempotency key, for a request that must apply once even if this program restarts. */
  key?: string;
  /** Lets nearby copies answer the reads that the route has marked so, if it is a `GET` or a `HEAD`. */
  snapshot?: boolean;
  /** Names the request in the nodes' logs. */
  trace?: string;
  signal?: AbortSignal;
}

export async function fetchRoute(
  { gateways, session }: Connection,
  path: string,
  given: RouteOptions | undefined,
): Promise<Response> {
  if (!/^\/[^#]*$/.test(textOf("a path", path))) {
    throw new TypeError("a route's path starts with / and has no #");
  }
  if (CHANGED_BY_URLS.test(path)) {
    throw new TypeError("a route's path has no backslash, tab or line break, and no part . or ..");
  }
  const options = optionsOf(given);
  const { signal } = options;
  const headers = new Headers(options.headers);
  const ownKey = optionalText("key", options.key ?? headers.get("idempotency-key"));
  headers.delete("idempotency-key");
  const hasSnapshotHeader = headers.get("roost-read")?.toLowerCase() === "snapshot";
  if (hasSnapshotHeader) headers.delete("roost-read");
  const wantsCopies = optional("snapshot", "boolean", options.snapshot) || hasSnapshotHeader;
  const body = await bodyOf(options, headers);
  const method = (optionalText("method", options.method) ?? (body ? "POST" : "GET")).toUpperCase();
  // `fetch` would refuse these as it sends, which looks like an outage.
  if (!/^(GET|HEAD|POST|PUT|PATCH|DELETE)$/.test(method)) {
    throw new TypeError(`a route cannot be sent a ${method}`);
  }
  const mayWrite = method !== "GET" && method !== "HEAD";
  if (body && !mayWrite) throw new TypeError(`a ${method} cannot have a body`);

  const [key, own]: [string, Record<string, string>] = [ownKey ?? randomText(), {}];
  headers.forEach((value, name) => {
    own[name] = value;
  });
  /** Gives nothing if a copy has answered from behind the session. */
  const send = async (takesCopies: boolean): Promise<Response | undefined> => {
    const { era, tokens } = session;
    let seen = "";
    const route = {
      onSeen(versions: string) {
        seen = versions;
      },
    };
    const common = takesCopies ? { ...own, "roost-read": "snapshot" } : own;
    const request: Request = {
      hasKey: mayWrite,
      isLargeWrite: (body?.length ?? 0) > SMALL_WRITE_LENGTH,
      isToRoute: true,
      overHttp(stamp) {
        const head = mayWrite ? headOf(path, { key }, stamp) : { path };
        return { method, path: head.path, headers: { ...common, ...head.headers }, body, route };
      },
    };
    const isBehind = () => takesCopies && session.isAheadOfRoute(seen);
    try {
      const answer = await gateways.send<Response>(traced(request, options.trace), signal);
      return isBehind() ? undefined : answer.body;
    } catch (error) {
      if (signal?.aborted && error === signal.reason) throw foreign("the call was aborted", error);
      if (!(error instanceof RoostError)) throw error;
      if (!error.retryable && isBehind()) return undefined;
      // Another request under the caller's own key may have applied.
      throw mayWrite && ownKey !== undefined ? afterDoubt(error) : error;
    } finally {
      session.sawByRoute(seen, { era, tokens }, mayWrite);
    }
  };
  // A write cannot be taken back if what it went by turns out to be behind.
  const takesCopies = wantsCopies && !mayWrite && session.mayAskRouteForCopies;
  return (await send(takesCopies)) ?? ((await send(false)) as Response);
}

/** As bytes, so that each attempt is the same request even if it is a stream or a form. */
async function bodyOf(
  { body, json }: RouteOptions,
  headers: Headers,
): Promise<Uint8Array<ArrayBuffer> | undefined> {
  if (json !== undefined && body != null) throw new TypeError("give `body` or `json`, not both");
  if (json === undefined && body == null) return undefined;
  if (body != null && Object.getPrototypeOf(body) === Object.prototype) {
    throw new TypeError("an object would be sent as `[object Object]`: give it as `json`");
  }
  const content = new Response(json === undefined ? body : writeJson(json));
  const type = json === undefined ? content.headers.get("content-type") : "application/json";
  if (type !== null && !headers.has("content-type")) headers.set("content-type", type);
  return new Uint8Array(await content.arrayBuffer());
}
