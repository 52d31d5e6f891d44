// Tells a watch's user whether its latest answer can be taken for the present one.

/** While a watch is `stalled`, the object may have changed without its user hearing of it. */
export type WatchStatus = "current" | "stalled";

/** For how long a watch may wait for an answer, or lag its session. */
export const GRACE_MS = 3_000;

type Timer = ReturnType<typeof setTimeout>;

/** The feed brings no news, or only news that the session has already overtaken. */
type Doubt = "unfed" | "behind";

export class StatusReporter {
  readonly #onStatus: ((status: WatchStatus) => void) | undefined;
  readonly #doubts = new Set<Doubt>();
  readonly #timers = new Map<Doubt, Timer>();
  #told: WatchStatus | undefined;
  #isStopped = false;

  constructor(onStatus: ((status: WatchStatus) => void) | undefined) {
    this.#onStatus = onStatus;
  }

  has(doubt: Doubt): boolean {
    return this.#doubts.has(doubt);
  }

  raise(doubt: Doubt): void {
    this.#doubts.add(doubt);
    this.#tell();
  }

  /** Raises it unless it is cleared in time. */
  raiseSoon(doubt: Doubt, inMs = GRACE_MS): void {
    if (this.#onStatus === undefined || this.#isStopped || this.#timers.has(doubt)) return;
    const timer = setTimeout(() => this.raise(doubt), inMs);
    this.#timers.set(doubt, timer);
  }

  clear(doubt: Doubt): void {
    clearTimeout(this.#timers.get(doubt));
    this.#timers.delete(doubt);
    this.#doubts.delete(doubt);
    this.#tell();
  }

  stop(): void {
    this.#isStopped = true;
    this.#timers.forEach(clearTimeout);
  }

  #tell(): void {
    const status = this.#doubts.size === 0 ? "current" : "stalled";
    if (this.#isStopped || status === this.#told) return;
    this.#told = status;
    this.#onStatus?.(status);
  }
}
