// Single attempts over HTTP, by the caller's `fetch` or the global one.
//
// An answer counts only in a node's form. A success, whose form is plain enough for another server to
// have too, also needs the node's `Roost-Time`, unless the way to its gateway drops that header.

import { RoostError, STALE_STAMP } from "./answer.js";
import { isAnswer, isProblem, NotFromNode, tryJson } from "./forms.js";
import type { Exchange, Failure, HttpRequest, Success } from "./request.js";
import type { Trickle } from "./trickle.js";

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

const FETCH_AT_IMPORT = globalThis.fetch;
const FRAGILE_PATH = /^\/v1\/[^?]*%2F[^?]*/;
/** Every node refuses it, and every proxy that passes calls passes it. */
const NO_OBJECT = "/v1/objects/-/-/-/-";

export class Http {
  readonly #custom: Fetch | undefined;
  /** The gateways from which `Roost-Time` is known to come. */
  readonly #timed = new Set<string>();

  constructor(custom: Fetch | undefined) {
    this.#custom = custom;
  }

  /** Whoever supplies a `fetch`, or replaces the global one as mocks do, expects every call. */
  get isCustom(): boolean {
    return this.#custom !== undefined || globalThis.fetch !== FETCH_AT_IMPORT;
  }

  fetch(url: string, init: RequestInit): Promise<Response> {
    // A browser may otherwise answer a read from its cache, or queue it behind an equal one.
    // Only a proxy redirects. To follow it would change the path or turn a write into a GET, and a
    // node's refusal of that request would pass for one of this.
    return (this.#custom ?? fetch)(url, { ...init, cache: "no-store", redirect: "manual" });
  }

  /** Throws if a header cannot be written, which no retry would mend. */
  send(
    gateway: string,
    token: string | undefined,
    request: HttpRequest,
    trickle: Trickle,
  ): Exchange {
    const { method, path, body } = request;
    const headers = new Headers(request.headers);
    // A proxy that unescapes and tidies the path would name another object, which the node can then see.
    const fragilePath = path.includes("%2F") && FRAGILE_PATH.exec(path);
    if (fragilePath) headers.set("roost-path", fragilePath[0]);
    if (body !== undefined) headers.set("content-type", "application/json");
    if (token !== undefined) headers.set("authorization", `Bearer ${token}`);
    const attempt = new AbortController();
    const init = { method, headers, body, signal: attempt.signal };
    const reply = this.#exchange(gateway, request, init, trickle);
    return { reply, cancel: () => attempt.abort(), length: body?.length ?? 0 };
  }

  async #exchange(
    gateway: string,
    { path, isSuccess = isAnswer }: HttpRequest,
    init: RequestInit,
    trickle: Trickle,
  ): Promise<Success | Failure> {
    const response = await this.fetch(gateway + path, init);
    const { ok, status, headers } = response;
    const body = tryJson(await readText(response, trickle));
    const time = headers.get("roost-time") ?? undefined;
    if (Number(time) > 0) this.#timed.add(gateway);
    if (!ok && isProblem(body)) {
      const retryAfterMs = (Number(headers.get("retry-after")) || 0) * 1000;
      const correction = status === STALE_STAMP ? body.time : undefined;
      return { error: new RoostError({ ...body, status }), retryAfterMs, time, correction };
    }
    if (!ok || !isSuccess(body)) throw new NotFromNode(status);
    if (time === undefined && this.#timed.has(gateway)) {
      const refusal = await this.refusalAt(gateway, init);
      if (refusal === undefined || refusal.has("roost-time")) throw new NotFromNode(status);
      this.#timed.delete(gateway);
    }
    return { body, owner: headers.get("roost-owner") ?? undefined, time };
  }

  /** Asks for what only a node would say, and gives its headers if it comes. */
  async refusalAt(gateway: string, { headers, signal }: RequestInit): Promise<Headers | undefined> {
    const response = await this.fetch(gateway + NO_OBJECT, { headers, signal });
    return isProblem(tryJson(await response.text())) ? response.headers : undefined;
  }
}

async function readText(response: Response, trickle: Trickle): Promise<string> {
  // The responses of some mocks and polyfills have no stream.
  const reader = response.body?.getReader?.();
  if (reader === undefined) return response.text();
  const [began, decoder] = [performance.now(), new TextDecoder()];
  let text = "";
  for (let part = await reader.read(); !part.done; part = await reader.read()) {
    trickle.onPart(began);
    text += decoder.decode(part.value, { stream: true });
  }
  return text + decoder.decode();
}
