// Notices that a gateway has owed an answer, and given none, for longer than it usually does.
//
// Silence belongs to the gateway, not to a call: a slow object leaves its other answers prompt. What
// is usual comes from the silences that ended, so a distant or overloaded gateway gets more time.

import { isProblem, tryJson } from "./forms.js";
import type { Http } from "./http.js";
import { Trickle } from "./trickle.js";

/** Collecting garbage or drawing a page takes this long now and then. */
const MIN_USUAL_MS = 20;
const FIRST_USUAL_MS = 250;
const MAX_USUAL_MS = 600;
/** A silence is remembered for one to two periods, each of at least this time and these answers. */
const PERIOD_MS = 1_000;
const PERIOD_ANSWERS = 16;
const PROBE_TIMEOUT_MS = 2_000;
/** Between alarms for one silence. */
const PAUSE_MS = 100;

export class LivenessProbe {
  readonly url: string;
  readonly trickle = new Trickle();
  readonly #http: Http;
  readonly #alarm: (suspect: LivenessProbe) => Promise<void>;
  /** For each call that waits, what asks it to leave. */
  readonly #calls = new Set<() => void>();
  /** It outlasts the calls that give up, or impatient callers would never find a gateway gone. */
  #silentSince: number | undefined;
  #answers = 0;
  #period = { began: performance.now(), answersBefore: 0, longestMs: 0 };
  #longestBeforeMs = FIRST_USUAL_MS;
  #timer: ReturnType<typeof setTimeout> | undefined;
  #isAlarmed = false;

  constructor(url: string, http: Http, alarm: (suspect: LivenessProbe) => Promise<void>) {
    this.url = url;
    this.#http = http;
    this.#alarm = alarm;
  }

  get answers(): number {
    return this.#answers;
  }

  /** The longest of the recent silences. */
  get usualMs(): number {
    const longestMs = Math.max(MIN_USUAL_MS, this.#period.longestMs, this.#longestBeforeMs);
    return Math.min(longestMs, MAX_USUAL_MS);
  }

  /** Counts a call as waiting until the returned function is told how it ended. */
  wait(leave: () => void): (answered: boolean) => void {
    this.#calls.add(leave);
    this.#silentSince ??= performance.now();
    if (this.#timer === undefined) this.#scheduleCheck(0);
    return (answered) => {
      this.#calls.delete(leave);
      if (answered) this.#hear();
      if (this.#calls.size > 0) return;
      clearTimeout(this.#timer);
      this.#timer = undefined;
    };
  }

  dismissCalls(): void {
    for (const leave of this.#calls) leave();
  }

  /** An unhealthy node is still a gateway, but a proxy that answers in its place is not. */
  async probe(): Promise<"healthy" | "unhealthy" | "absent"> {
    try {
      const signal = AbortSignal.timeout(PROBE_TIMEOUT_MS);
      const response = await this.#http.fetch(`${this.url}/healthz`, { signal });
      const text = await response.text();
      const isNodes = response.ok ? text === "ok\n" : isProblem(tryJson(text));
      // A proxy may keep this path for itself.
      if (!isNodes && !(await this.#http.refusalAt(this.url, { signal }))) return "absent";
      this.#hear();
      return response.ok && !response.headers.has("roost-elsewhere") ? "healthy" : "unhealthy";
    } catch {
      return "absent";
    }
  }

  #hear(): void {
    const [now, period] = [performance.now(), this.#period];
    period.longestMs = Math.max(period.longestMs, now - (this.#silentSince ?? now));
    this.#silentSince = this.#calls.size > 0 ? now : undefined;
    this.#answers++;
    if (now - period.began >= PERIOD_MS && this.#answers - period.answersBefore >= PERIOD_ANSWERS) {
      this.#longestBeforeMs = period.longestMs;
      this.#period = { began: now, answersBefore: this.#answers, longestMs: 0 };
    }
  }

  #untilSuspectMs(): number {
    return (this.#silentSince ?? Infinity) + 2 * this.usualMs - performance.now();
  }

  #scheduleCheck(minMs: number): void {
    if (this.#isAlarmed || this.#calls.size === 0) return;
    this.#timer = setTimeout(() => this.#check(), Math.max(minMs, this.#untilSuspectMs()));
  }

  async #check(): Promise<void> {
    this.#timer = undefined;
    if (this.#untilSuspectMs() > 0) return this.#scheduleCheck(0);
    if (this.trickle.isFlowing) return this.#scheduleCheck(PAUSE_MS);
    this.#isAlarmed = true;
    await this.#alarm(this);
    this.#isAlarmed = false;
    this.#scheduleCheck(PAUSE_MS);
  }
}
