// Single attempts over HTTP, by the caller's `fetch` or the global one.

import { isProblem, readError, STALE_STAMP } from "./answer.js";
import type { Correction } from "./cluster-time.js";
import { readJson } from "./json.js";
import type { Exchange, Failure, HttpRequest, Success } from "./request.js";
import type { Trickle } from "./trickle.js";

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

const FETCH_AT_IMPORT = globalThis.fetch;
const FRAGILE_PATH = /^\/v1\/[^?]*%2F[^?]*/;

export class Http {
  readonly #custom: Fetch | undefined;

  constructor(custom: Fetch | undefined) {
    this.#custom = custom;
  }

  /** Whoever supplies a `fetch`, or replaces the global one as mocks do, expects every call. */
  get isCustom(): boolean {
    return this.#custom !== undefined || globalThis.fetch !== FETCH_AT_IMPORT;
  }

  fetch(url: string, init: RequestInit): Promise<Response> {
    // A browser may otherwise answer a read from its cache, or queue it behind an equal one.
    return (this.#custom ?? fetch)(url, { ...init, cache: "no-store" });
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
    const parse = request.ignoresResult ? () => undefined : readJson;
    const reply = this.#exchange(gateway + path, init, trickle, parse);
    return { reply, cancel: () => attempt.abort(), length: body?.length ?? 0 };
  }

  async #exchange(
    url: string,
    init: RequestInit,
    trickle: Trickle,
    parse: (text: string) => unknown,
  ): Promise<Success | Failure> {
    const response = await this.fetch(url, init);
    const { ok, headers } = response;
    const owner = headers.get("roost-owner") ?? undefined;
    const time = headers.get("roost-time") ?? undefined;
    if (ok) return { body: parse(await readText(response, trickle)), owner, time };
    const retryAfterMs = (Number(headers.get("retry-after")) || 0) * 1000;
    const isStale = response.status === STALE_STAMP && isProblem(response);
    const correction = isStale ? (readJson(await response.clone().text()) as Correction) : {};
    return { error: await readError(response), retryAfterMs, time, correction: correction.time };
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
