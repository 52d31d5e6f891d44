// Single attempts over HTTP, by the caller's `fetch` or the global one.

import { readError } from "./answer.js";
import type { Exchange, Failure, HttpRequest, Success } from "./request.js";

export type Fetch = (url: string, init: RequestInit) => Promise<Response>;

const FETCH_AT_IMPORT = globalThis.fetch;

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
  send(gateway: string, token: string | undefined, request: HttpRequest): Exchange {
    const { method, path, body } = request;
    const headers = new Headers(request.headers);
    if (body !== undefined) headers.set("content-type", "application/json");
    if (token !== undefined) headers.set("authorization", `Bearer ${token}`);
    const attempt = new AbortController();
    const reply = this.#exchange(gateway + path, { method, headers, body, signal: attempt.signal });
    return { reply, cancel: () => attempt.abort() };
  }

  async #exchange(url: string, init: RequestInit): Promise<Success | Failure> {
    const response = await this.fetch(url, init);
    const { ok, headers } = response;
    if (ok) return { body: await response.json(), owner: headers.get("roost-owner") ?? undefined };
    const retryAfterMs = (Number(headers.get("retry-after")) || 0) * 1000;
    return { error: await readError(response), retryAfterMs };
  }
}
