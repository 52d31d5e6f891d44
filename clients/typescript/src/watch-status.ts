// Tells a watch's user whether its latest answer can be taken for the present one.

import type { Moment } from "./moment.js";

/** While a watch is `stalled`, the object may have changed without its user hearing of it. */
export type WatchStatus = "current" | "stalled";

/** For how long a watch may wait for an answer, or lag its session. */
export const GRACE_MS = 3_000;

/** A watch is current for this long after the moment that is proved. */
const PROOF_LASTS_MS = 5_000;
/** No timer fires because a machine has woken, so the proofs' ages are checked this often. */
const LOOK_EVERY_MS = 100;

type Timer = ReturnType<typeof setTimeout>;

/** The feed brings no news, or only news that the session has overtaken, or a list's page is late. */
type Doubt = "unfed" | "behind" | "unread";

export class StatusReporter {
  /** Those that have a proof, with its moment. They share one timer. */
  static readonly #proofs = new Map<StatusReporter, Moment>();
  static #nextLook: Timer | undefined;

  static #look(): void {
    StatusReporter.#nextLook = setTimeout(StatusReporter.#look, LOOK_EVERY_MS);
    for (const reporter of StatusReporter.#proofs.keys()) reporter.#checkProof();
  }

  readonly #onStatus: ((status: WatchStatus) => void) | undefined;
  readonly #doubts = new Set<Doubt>();
  readonly #timers = new Map<Doubt, Timer>();
  #told: WatchStatus | undefined;
  #isStopped = false;

  constructor(onStatus: ((status: WatchStatus) => void) | undefined) {
    this.#onStatus = onStatus;
  }

  has(doubt: Doubt): boolean {
    this.#checkProof();
    return this.#doubts.has(doubt);
  }

  /** The feed had missed nothing at that moment. */
  prove(moment: Moment): void {
    if (this.#onStatus !== undefined && !this.#isStopped) {
      StatusReporter.#proofs.set(this, moment);
      StatusReporter.#nextLook ??= setTimeout(StatusReporter.#look, LOOK_EVERY_MS);
    }
    this.clear("unfed");
  }

  raise(doubt: Doubt): void {
    this.#doubts.add(doubt);
    this.#tell();
  }

  /** Raises it unless it is cleared in time. */
  raiseSoon(doubt: Doubt): void {
    if (this.#onStatus === undefined || this.#isStopped || this.#timers.has(doubt)) return;
    const timer = setTimeout(() => this.raise(doubt), GRACE_MS);
    this.#timers.set(doubt, timer);
  }

  clear(doubt: Doubt): void {
    clearTimeout(this.#timers.get(doubt));
    this.#timers.delete(doubt);
    this.#doubts.delete(doubt);
    this.#checkProof();
    this.#tell();
  }

  stop(): void {
    this.#isStopped = true;
    this.#timers.forEach(clearTimeout);
    this.#dropProof();
  }

  #checkProof(): void {
    const proof = StatusReporter.#proofs.get(this);
    if (proof === undefined || proof.ageMs < PROOF_LASTS_MS) return;
    this.#dropProof();
    this.raise("unfed");
  }

  #dropProof(): void {
    StatusReporter.#proofs.delete(this);
    if (StatusReporter.#proofs.size > 0) return;
    clearTimeout(StatusReporter.#nextLook);
    StatusReporter.#nextLook = undefined;
  }

  #tell(): void {
    const status = this.#doubts.size === 0 ? "current" : "stalled";
    if (this.#isStopped || status === this.#told) return;
    this.#told = status;
    this.#onStatus?.(status);
  }
}
