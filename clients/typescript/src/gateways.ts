// Sends a request until a gateway gives a final answer or time runs out. Every request that comes
// here must be safe to send twice.

import { type Problem, RoostError, unanswered } from "./answer.js";

/** A gateway answers within five seconds, so one that takes longer is frozen or cut off. */
export const SILENCE_MS = 6_000;
const OVERLOADED = 429;

export type Token = string | (() => string | Promise<string>);

export interface HttpRequest {
  method: "POST" | "DELETE";
  path: string;
  headers?: Record<string, string>;
  body?: string;
  signal?: AbortSignal | undefined;
}

export interface HttpReply<Body> {
  body: Body;
  headers: Headers;
}

interface Failure {
  error: RoostError;
  retryAfterMs: number;
}

export class Gateways {
  readonly #urls: string[];
  readonly #token: Token | undefined;
  readonly #timeoutMs: number;
  #index = 0;

  constructor(urls: string[], token: Token | undefined, timeoutMs: number) {
    if (urls.length === 0) throw new TypeError("Roost needs at least one gateway");
    this.#urls = urls.map(baseUrl);
    this.#token = token;
    this.#timeoutMs = timeoutMs;
  }

  get current(): string {
    return this.#urls[this.#index] as string;
  }

  /** Moves on from `url`, unless another request that it failed has done so already. */
  abandon(url: string): void {
    if (url === this.current) this.#index = (this.#index + 1) % this.#urls.length;
  }

  async token(): Promise<string | undefined> {
    return typeof this.#token === "function" ? this.#token() : this.#token;
  }

  async send<Body>(request: HttpRequest): Promise<HttpReply<Body>> {
    const deadline = performance.now() + this.#timeoutMs;
    let mayHaveApplied = false;
    for (let failures = 0; ; failures++) {
      const gateway = this.current;
      const reply = await this.#attempt<Body>(gateway, request, deadline);
      if ("body" in reply) return reply;

      const { error, retryAfterMs } = reply;
      // An overloaded object is just as overloaded through the next gateway.
      const overloaded = error.status === OVERLOADED;
      if (error.retryable && !overloaded) this.abandon(gateway);
      const waitMs = backoffMs(failures) + (overloaded ? retryAfterMs : 0);
      if (!error.retryable || performance.now() + waitMs >= deadline) {
        // A refusal is recorded under the key, so it speaks for the earlier attempts too.
        if (error.refused || !mayHaveApplied) throw error;
        throw new RoostError({ ...error, outcome: "unknown" }, { cause: error.cause });
      }
      mayHaveApplied ||= error.outcome === "unknown";
      await sleep(waitMs, request.signal);
    }
  }

  async #attempt<Body>(
    gateway: string,
    { method, path, body, signal, ...request }: HttpRequest,
    deadline: number,
  ): Promise<HttpReply<Body> | Failure> {
    const headers = new Headers({ "content-type": "application/json", ...request.headers });
    const token = await this.token();
    if (token !== undefined) headers.set("authorization", `Bearer ${token}`);

    signal?.throwIfAborted();
    const attempt = new AbortController();
    const abort = () => attempt.abort();
    const timer = setTimeout(abort, Math.min(SILENCE_MS, deadline - performance.now()));
    signal?.addEventListener("abort", abort);
    try {
      const response = await fetch(gateway + path, {
        method,
        headers,
        body,
        signal: attempt.signal,
      });
      if (response.ok) return { body: (await response.json()) as Body, headers: response.headers };
      const retryAfterMs = (Number(response.headers.get("retry-after")) || 0) * 1000;
      return { error: await readError(response), retryAfterMs };
    } catch (cause) {
      signal?.throwIfAborted();
      return { error: unanswered(`${gateway} did not answer`, cause), retryAfterMs: 0 };
    } finally {
      clearTimeout(timer);
      signal?.removeEventListener("abort", abort);
    }
  }
}

function baseUrl(text: string): string {
  if (!/^https?:\/\//i.test(text.trim())) {
    throw new TypeError(`the gateway "${text}" must start with http:// or https://`);
  }
  return new URL(text).href.replace(/\/$/, "");
}

async function readError(response: Response): Promise<RoostError> {
  const { status } = response;
  const text = await response.text();
  if (response.headers.get("content-type")?.startsWith("application/problem+json")) {
    return new RoostError({ ...(JSON.parse(text) as Problem), status });
  }
  // It came from a proxy, which cannot know what became of the request.
  const detail = `${response.url} answered ${status}`;
  const retryable = status >= 500 || status === OVERLOADED;
  return new RoostError({ status, code: "bad_gateway", detail, retryable, outcome: "unknown" });
}

/** Random, so that clients that failed together do not return together. */
export function backoffMs(failures: number): number {
  return Math.random() * Math.min(2_000, 25 * 2 ** failures);
}

export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    const abort = () => {
      clearTimeout(timer);
      reject(signal?.reason);
    };
    const timer = setTimeout(() => {
      signal?.removeEventListener("abort", abort);
      resolve();
    }, ms);
    signal?.addEventListener("abort", abort, { once: true });
  });
}
