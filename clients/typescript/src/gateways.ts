// Sends a request until a gateway gives a final answer or time runs out. Every request that comes
// here must be safe to send twice.

import { callSockets } from "#call-sockets";
import { afterDoubt, foreign, OVERLOADED, RoostError, unanswered, unsent } from "./answer.js";
import { backoffMs, sleep, within } from "./backoff.js";
import { ClusterTime } from "./cluster-time.js";
import { Failback } from "./failback.js";
import { NotFromNode } from "./forms.js";
import type { Http } from "./http.js";
import { optional } from "./inputs.js";
import { LivenessProbe } from "./liveness-probe.js";
import { probeAll } from "./probe-all.js";
import type { Failure, Request, Success } from "./request.js";
import { isSameCaller } from "./same-caller.js";

/** A gateway answers within five seconds, so one that takes longer is frozen or cut off. */
const ATTEMPT_TIMEOUT_MS = 6_000;
/** A route's handler has 30 s. A copy that was sent sooner would run a slow one twice. */
const ROUTE_TIMEOUT_MS = 32_000;
/** Nothing shows how far an upload has come, so it gets the time that 128 kbit/s would need. */
const UPLOAD_BYTES_PER_MS = 16;
/** A gateway waits no longer for a body. */
const MAX_UPLOAD_MS = 30_000;
/** A retry is only safe while the object remembers its key, which it does for 15 minutes. */
export const MAX_TIMEOUT_MS = 600_000;
/** A gateway may tell one time, and the owner go by another. */
const PROMPT_RESTAMPS = 3;
/** After leaving one silent gateway, a call gives the next at least this long. */
const FIRST_STAY_MS = 50;
/** Calls come back after a mere stall and watches do not, so they wait this much longer. */
const WATCH_GRACE_MS = 250;
/** Is refused for want of the time, in place of a large write. */
const ASK_TIME: Request = {
  overHttp: () => ({
    method: "GET",
    path: "/v1/time",
    headers: { "roost-stamp": "0" },
    isSuccess: () => true,
  }),
};

export type Token = string | (() => string | Promise<string>);

interface FailedAttempt extends Failure {
  /** A round of probes has already found another gateway. */
  dismissed?: boolean;
  /** Its WebSocket closed, which a proxy or a lapsed token does to a healthy gateway too. */
  socketBroke?: boolean;
}

/** What lasts through all the attempts of one request. */
interface Progress {
  readonly signal: AbortSignal | undefined;
  readonly deadline: number;
  failures: number;
  minStayMs: number;
}

export class Gateways {
  readonly #all: LivenessProbe[];
  readonly #token: Token | undefined;
  readonly #timeoutMs: number;
  readonly #http: Http;
  readonly #sockets = callSockets();
  readonly #time = new ClusterTime();
  readonly #failback = new Failback();
  #index = 0;
  #last: { token: string | undefined } | undefined;
  onNewToken: (() => void) | undefined;
  /** Told of a gateway that the calls have left, and that has stayed silent since. */
  onGone: ((url: string) => void) | undefined;

  constructor(urls: string[], token: Token | undefined, timeoutMs: number, http: Http) {
    if (!Array.isArray(urls) || urls.length === 0) {
      throw new TypeError("Roost needs an array of at least one gateway");
    }
    const alarm = (suspect: LivenessProbe) => this.#replace(suspect);
    this.#all = urls.map((url) => new LivenessProbe(baseUrl(url), http, alarm));
    this.#http = http;
    this.#token = token;
    this.#timeoutMs = timeoutMs;
  }

  get current(): string {
    return this.#inUse.url;
  }

  /** The gateway so many places after the one in use. */
  after(places: number): string {
    return (this.#all[(this.#index + places) % this.#all.length] as LivenessProbe).url;
  }

  /** Moves on from `url`, unless another request that it failed has done so already. */
  abandon(url: string): void {
    this.#failback.postpone();
    if (url === this.current) this.#index = (this.#index + 1) % this.#all.length;
  }

  /** A token may need a sign-in, which gets no longer than a call does. */
  async token(signal?: AbortSignal, limitMs = this.#timeoutMs): Promise<string | undefined> {
    signal?.throwIfAborted();
    const given = typeof this.#token === "function" ? signIn(this.#token) : this.#token;
    const isReady = typeof given === "string" || given === undefined;
    const late = () => unsent("the token did not come in time");
    const token = isReady
      ? given
      : optional("token", "string", await within(given, limitMs, late, signal));
    this.#last ??= { token };
    if (token !== this.#last.token) {
      this.#last = { token };
      this.onNewToken?.();
    }
    return token;
  }

  async send<Body>(request: Request, signal?: AbortSignal): Promise<Success<Body>> {
    const [began, deadline] = [Date.now(), performance.now() + this.#timeoutMs];
    /** The latest error, with the outcome of all the attempts so far. */
    let verdict: RoostError | undefined;
    const progress: Progress = { signal, deadline, failures: 0, minStayMs: 0 };
    let firstStamp: bigint | undefined;
    let restamps = 0;
    let wasSentOn = false;
    let mayAskTime = request.isLargeWrite;
    let token: string | undefined;
    for (;;) {
      try {
        const latest = await this.token(signal, deadline - performance.now());
        const mayHaveApplied = request.hasKey && verdict?.outcome === "unknown";
        if (!mayHaveApplied || isSameCaller(token, latest)) token = latest;
      } catch (error) {
        // Even a sign-in that is itself a call of Roost says nothing of this request.
        throw error instanceof RoostError ? (verdict ?? error) : error;
      }
      // Only the wall clock runs while a laptop sleeps.
      if (performance.now() >= deadline || Date.now() - began > MAX_TIMEOUT_MS) {
        throw verdict ?? unsent("the time ran out before the request was sent");
      }
      const stamp = this.#time.now();
      firstStamp ??= stamp;
      // Only the cluster's time runs while a hypervisor stops every clock of this machine.
      const mayKeyHaveExpired = (stamp ?? 0n) - (firstStamp ?? 0n) > MAX_TIMEOUT_MS;
      if (verdict?.outcome === "unknown" && mayKeyHaveExpired) throw verdict;
      this.#failback.consider(this.#all, this.#index, (healthy) => {
        this.#index = Math.min(this.#index, healthy);
      });
      const gateway = this.#inUse;
      const next = mayAskTime && stamp === undefined ? ASK_TIME : request;
      // Zero asks for the time.
      const reply = await this.#attempt(gateway, token, next, stamp ?? 0n, progress);
      this.#time.hear(reply.time);
      if (next === ASK_TIME && ("body" in reply || isTurnedAway(reply.error))) {
        // A proxy may not pass this path. The write itself is then refused with the time.
        mayAskTime = false;
        continue;
      }
      if ("body" in reply) {
        if (reply.elsewhere !== undefined) this.#turnTo(reply.elsewhere, gateway);
        return reply as Success<Body>;
      }

      const { error, retryAfterMs, correction, dismissed, socketBroke } = reply;
      if (correction !== undefined) this.#time.correct(correction);
      if (correction !== undefined && restamps++ < PROMPT_RESTAMPS) continue;
      // An overloaded object is just as overloaded through the next gateway.
      const overloaded = error.status === OVERLOADED;
      if (error.retryable && !overloaded && !dismissed && !socketBroke) this.abandon(gateway.url);
      // So that a call makes few copies, and a long upload that silences every gateway gets through.
      if (dismissed) progress.minStayMs = Math.max(FIRST_STAY_MS, 4 * progress.minStayMs);
      // Only once, so that no call goes round.
      const goesOn: boolean = overloaded && !wasSentOn && this.#turnTo(error.elsewhere, gateway);
      wasSentOn ||= goesOn;
      const waitMs = backoffMs(progress.failures++) + (overloaded && !goesOn ? retryAfterMs : 0);
      verdict = verdict?.outcome === "unknown" ? afterDoubt(error) : error;
      if (!error.retryable || performance.now() + waitMs >= deadline) throw verdict;
      await sleep(waitMs, signal);
    }
  }

  get #inUse(): LivenessProbe {
    return this.#all[this.#index] as LivenessProbe;
  }

  /**
   * Only to one of the client's own gateways, so that no answer can send a token elsewhere. Any of
   * those that are named will do, so that clients spread out.
   */
  #turnTo(neighbours: string | undefined, from: LivenessProbe): boolean {
    const named = neighbours?.split(" ").map((url) => url.replace(/\/$/, ""));
    const known = this.#all.filter((gateway) => gateway !== from && named?.includes(gateway.url));
    const chosen = known[Math.floor(Math.random() * known.length)];
    if (chosen === undefined) return false;
    this.#failback.postpone();
    if (from === this.#inUse) this.#index = this.#all.indexOf(chosen);
    return true;
  }

  #replace(suspect: LivenessProbe): Promise<void> {
    const at = this.#all.indexOf(suspect);
    const others = [...this.#all.slice(at + 1), ...this.#all.slice(0, at)];
    return probeAll(suspect, others, (from, to) => {
      this.#failback.postpone();
      if (from === this.#inUse) this.#index = this.#all.indexOf(to);
      if (from === suspect) this.#reportIfStillSilent(suspect);
    });
  }

  #reportIfStillSilent(gateway: LivenessProbe): void {
    const { answers } = gateway;
    setTimeout(() => {
      if (gateway.answers === answers) this.onGone?.(gateway.url);
    }, WATCH_GRACE_MS);
  }

  async #attempt(
    gateway: LivenessProbe,
    token: string | undefined,
    request: Request,
    stamp: bigint,
    { signal, deadline, failures, minStayMs }: Progress,
  ): Promise<Success | FailedAttempt> {
    signal?.throwIfAborted();
    // Retries go by HTTP, so whatever ails a socket costs a call one attempt at most.
    const sockets = failures === 0 && !this.#http.isCustom ? this.#sockets : undefined;
    const { url, trickle } = gateway;
    const bySocket = sockets?.send(url, token, request, stamp, trickle);
    const { reply, cancel, length } =
      bySocket ?? this.#http.send(url, token, request.overHttp(stamp), trickle);

    const began = performance.now();
    let [answered, dismissed, timedOut] = [false, false, false];
    const sentBy = began + Math.min(length / UPLOAD_BYTES_PER_MS, MAX_UPLOAD_MS);
    const limitMs = request.isToRoute ? ROUTE_TIMEOUT_MS : ATTEMPT_TIMEOUT_MS;
    const leftMs = () =>
      Math.min(Math.max(sentBy, trickle.lastAt) + limitMs, deadline) - performance.now();
    const checkTime = () => {
      timedOut = leftMs() <= 0;
      if (timedOut) cancel();
      else timer = setTimeout(checkTime, leftMs());
    };
    let timer = setTimeout(checkTime, leftMs());
    signal?.addEventListener("abort", cancel);
    const end = gateway.wait(() => {
      dismissed = performance.now() >= began + minStayMs && !trickle.isFlowing;
      if (dismissed) cancel();
    });
    try {
      const answer = await reply;
      answered = true;
      return answer;
    } catch (cause) {
      signal?.throwIfAborted();
      const why = cause instanceof NotFromNode ? `: ${cause.message}` : "";
      const error = unanswered(`${url} did not answer${why}`, cause);
      return { error, retryAfterMs: 0, dismissed, socketBroke: bySocket && !timedOut };
    } finally {
      end(answered);
      clearTimeout(timer);
      signal?.removeEventListener("abort", cancel);
    }
  }
}

function isTurnedAway({ retryable, cause }: RoostError): boolean {
  return !retryable || cause instanceof NotFromNode;
}

function signIn(token: Exclude<Token, string>): string | Promise<string> {
  const fail = (error: unknown) => {
    throw foreign("the token failed", error);
  };
  try {
    const given = token();
    return typeof given === "string" ? given : Promise.resolve(given).catch(fail);
  } catch (error) {
    return fail(error);
  }
}

export function baseUrl(text: string): string {
  if (!/^\s*https?:\/\//i.test(text)) {
    throw new TypeError(`the gateway "${text}" must start with http:// or https://`);
  }
  return new URL(text).href.replace(/\/$/, "");
}
