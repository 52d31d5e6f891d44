// The cluster's time, with which each try of a write is stamped. The cluster refuses a try whose
// stamp is old, so a copy that was held up on its way cannot apply after its key is forgotten.
//
// It is heard from a node, and runs on by the monotonic clock. If that goes wrong, a try is refused
// with the right time. A stamp is never below a time that was heard, so a backup has the client's
// writes in their order, whichever gateways they took.

/** A time that is further behind is a wrong node's, or has been long on its way. */
const MAX_BEHIND_MS = 1_000n;
/** If a time that is further ahead is right, the next stamp is refused with it. */
const MAX_AHEAD_MS = 45_000n;
/** A wall clock that has gained this much suggests that the machine was suspended. */
const SUSPENSION_MS = 30_000;

/** The part of a problem that gives the time by which a stamp was refused. */
export interface Correction {
  time?: number | bigint;
}

export class ClusterTime {
  /** `atWall` is only ever a reason to ask again. */
  #heard: { millis: bigint; at: number; atWall: number } | undefined;
  #highest = 0n;

  now(): bigint | undefined {
    const counted = this.#counted();
    return counted !== undefined && counted < this.#highest ? this.#highest : counted;
  }

  #counted(): bigint | undefined {
    if (this.#heard === undefined) return undefined;
    const { millis, at, atWall } = this.#heard;
    const elapsedMs = Math.floor(performance.now() - at);
    return Date.now() - atWall > elapsedMs + SUSPENSION_MS ? undefined : millis + BigInt(elapsedMs);
  }

  /** Zero is from a node that has no time. */
  hear(header: string | undefined): void {
    if (header === undefined || !/^[1-9]\d*$/.test(header)) return;
    const [millis, now] = [BigInt(header), this.now()];
    if (now === undefined) this.correct(millis);
    else if (millis > now - MAX_BEHIND_MS && millis < now + MAX_AHEAD_MS) this.#take(millis);
  }

  correct(millis: number | bigint): void {
    this.#highest = 0n;
    this.#take(BigInt(millis));
  }

  #take(millis: bigint): void {
    this.#heard = { millis, at: performance.now(), atWall: Date.now() };
    if (millis > this.#highest) this.#highest = millis;
  }
}
