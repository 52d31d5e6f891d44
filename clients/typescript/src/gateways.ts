// Sends a request until a gateway gives a final answer or time runs out. Every request that comes
// here must be safe to send twice.

import { afterDoubt, OVERLOADED, type RoostError, readError, unanswered } from "./answer.js";
import { backoffMs, sleep } from "./backoff.js";
import { callTheRoll } from "./roll-call.js";
import { Vigil } from "./vigil.js";

/** A gateway answers within five seconds, so one that takes longer is frozen or cut off. */
export const ATTEMPT_TIMEOUT_MS = 6_000;
/** A retry is only safe while the object remembers its key, which it does for 15 minutes. */
export const MAX_TIMEOUT_MS = 600_000;
/** After leaving one silent gateway, a call gives the next at least this long. */
const FIRST_STAY_MS = 50;
/** Calls come back after a mere stall and watches do not, so they wait this much longer. */
const WATCH_GRACE_MS = 250;

export type Token = string | (() => string | Promise<string>);

export interface HttpRequest {
  method: "GET" | "QUERY" | "POST" | "DELETE";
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
  /** A roll call has already found another gateway. */
  dismissed?: boolean;
}

export class Gateways {
  readonly #all: Vigil[];
  readonly #token: Token | undefined;
  readonly #timeoutMs: number;
  #index = 0;
  /** Told of a gateway that the calls have left, and that has stayed silent since. */
  onGone: ((url: string) => void) | undefined;

  constructor(urls: string[], token: Token | undefined, timeoutMs: number) {
    if (urls.length === 0) throw new TypeError("Roost needs at least one gateway");
    this.#all = urls.map((url) => new Vigil(baseUrl(url), (suspect) => this.#replace(suspect)));
    this.#token = token;
    this.#timeoutMs = timeoutMs;
  }

  get current(): string {
    return this.#inUse.url;
  }

  /** Moves on from `url`, unless another request that it failed has done so already. */
  abandon(url: string): void {
    if (url === this.current) this.#index = (this.#index + 1) % this.#all.length;
  }

  async token(): Promise<string | undefined> {
    return typeof this.#token === "function" ? this.#token() : this.#token;
  }

  async send<Body>(request: HttpRequest): Promise<HttpReply<Body>> {
    const [began, deadline] = [Date.now(), performance.now() + this.#timeoutMs];
    /** The latest error, with the outcome of all the attempts so far. */
    let verdict: RoostError | undefined;
    let minStayMs = 0;
    for (let failures = 0; ; failures++) {
      const token = await this.token();
      // A token may need a sign-in, and only the wall clock runs while a laptop sleeps.
      if (verdict && Date.now() - began > MAX_TIMEOUT_MS) throw verdict;
      const gateway = this.#inUse;
      const reply = await this.#attempt<Body>(gateway, request, token, deadline, minStayMs);
      if ("body" in reply) return reply;

      const { error, retryAfterMs, dismissed } = reply;
      // An overloaded object is just as overloaded through the next gateway.
      const overloaded = error.status === OVERLOADED;
      if (error.retryable && !overloaded && !dismissed) this.abandon(gateway.url);
      // So that a call makes few copies, and a long upload that silences every gateway gets through.
      if (dismissed) minStayMs = Math.max(FIRST_STAY_MS, 4 * minStayMs);
      const waitMs = backoffMs(failures) + (overloaded ? retryAfterMs : 0);
      verdict = verdict?.outcome === "unknown" ? afterDoubt(error) : error;
      if (!error.retryable || performance.now() + waitMs >= deadline) throw verdict;
      await sleep(waitMs, request.signal);
    }
  }

  get #inUse(): Vigil {
    return this.#all[this.#index] as Vigil;
  }

  #replace(suspect: Vigil): Promise<void> {
    const at = this.#all.indexOf(suspect);
    const others = [...this.#all.slice(at + 1), ...this.#all.slice(0, at)];
    return callTheRoll(suspect, others, (from, to) => {
      if (from === this.#inUse) this.#index = this.#all.indexOf(to);
      if (from === suspect) this.#reportIfStillSilent(suspect);
    });
  }

  #reportIfStillSilent(gateway: Vigil): void {
    const { answers } = gateway;
    setTimeout(() => {
      if (gateway.answers === answers) this.onGone?.(gateway.url);
    }, WATCH_GRACE_MS);
  }

  async #attempt<Body>(
    gateway: Vigil,
    { method, path, body, signal, ...request }: HttpRequest,
    token: string | undefined,
    deadline: number,
    minStayMs: number,
  ): Promise<HttpReply<Body> | Failure> {
    const headers = new Headers(request.headers);
    if (body !== undefined) headers.set("content-type", "application/json");
    if (token !== undefined) headers.set("authorization", `Bearer ${token}`);

    signal?.throwIfAborted();
    const attempt = new AbortController();
    const abort = () => attempt.abort();
    const timer = setTimeout(abort, Math.min(ATTEMPT_TIMEOUT_MS, deadline - performance.now()));
    signal?.addEventListener("abort", abort);
    const staysUntil = performance.now() + minStayMs;
    let [answered, dismissed] = [false, false];
    const end = gateway.wait(() => {
      dismissed = performance.now() >= staysUntil;
      if (dismissed) abort();
    });
    try {
      const response = await fetch(gateway.url + path, {
        method,
        headers,
        body,
        // A browser may otherwise answer a read from its cache, or queue it behind an equal one.
        cache: "no-store",
        signal: attempt.signal,
      });
      answered = true;
      if (response.ok) return { body: (await response.json()) as Body, headers: response.headers };
      const retryAfterMs = (Number(response.headers.get("retry-after")) || 0) * 1000;
      return { error: await readError(response), retryAfterMs };
    } catch (cause) {
      signal?.throwIfAborted();
      const error = unanswered(`${gateway.url} did not answer`, cause);
      return { error, retryAfterMs: 0, dismissed };
    } finally {
      end(answered);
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
