// A request to one of the app's routes. One that may write has a key and a stamp, as a call has, so it
// is as safe to send again.

import { afterDoubt, foreign, RoostError } from "./answer.js";
import { headOf, SMALL_WRITE_LENGTH } from "./call.js";
import type { Gateways } from "./gateways.js";
import { optional, optionalText, optionsOf, textOf } from "./inputs.js";
import { writeJson } from "./json.js";
import { randomText } from "./random.js";
import type { Request } from "./request.js";
import { traced } from "./trace.js";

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
  /** Lets nearby copies answer the reads that the route has marked so. */
  snapshot?: boolean;
  /** Names the request in the nodes' logs. */
  trace?: string;
  signal?: AbortSignal;
}

export async function fetchRoute(
  gateways: Gateways,
  path: string,
  given: RouteOptions | undefined,
): Promise<Response> {
  if (!/^\/[^#]*$/.test(textOf("a path", path))) {
    throw new TypeError("a route's path starts with / and has no #");
  }
  const options = optionsOf(given);
  const { signal } = options;
  const headers = new Headers(options.headers);
  const ownKey = optionalText("key", options.key ?? headers.get("idempotency-key"));
  headers.delete("idempotency-key");
  if (optional("snapshot", "boolean", options.snapshot)) headers.set("roost-read", "snapshot");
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
  const request: Request = {
    hasKey: mayWrite,
    isLargeWrite: (body?.length ?? 0) > SMALL_WRITE_LENGTH,
    mayTakeLong: true,
    overHttp(stamp) {
      const head = mayWrite ? headOf(path, { key }, stamp) : { path };
      return { method, path: head.path, headers: { ...own, ...head.headers }, body, isRoute: true };
    },
  };
  try {
    return (await gateways.send<Response>(traced(request, options.trace), signal)).body;
  } catch (error) {
    if (signal?.aborted && error === signal.reason) throw foreign("the call was aborted", error);
    // Another request under the caller's own key may have applied.
    const isInDoubt = error instanceof RoostError && mayWrite && ownKey !== undefined;
    throw isInDoubt ? afterDoubt(error) : error;
  }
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
