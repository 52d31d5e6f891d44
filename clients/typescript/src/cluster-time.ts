// The cluster's time, with which each try of a write is stamped. The cluster refuses a try whose
// stamp is old, so a copy that was held up on its way cannot apply after its key is forgotten.
//
// It is heard from a node, and runs on by the monotonic clock. If that goes wrong, a try is refused
// with the right time.

/** A wall clock that has gained this much suggests that the machine was suspended. */
const SUSPENSION_MS = 30_000;

/** The part of a problem that gives the time by which a stamp was refused. */
export interface Correction {
  time?: number | bigint;
}

export class ClusterTime {
  /** `atWall` is only ever a reason to ask again. */
  #heard: { millis: bigint; at: number; atWall: number } | undefined;

  now(): bigint | undefined {
    if (this.#heard === undefined) return undefined;
    const { millis, at, atWall } = this.#heard;
    const elapsedMs = Math.floor(performance.now() - at);
    return Date.now() - atWall > elapsedMs + SUSPENSION_MS ? undefined : millis + BigInt(elapsedMs);
  }

  /** Takes the time of any answer, for want of a better. Zero is from a node that has none. */
  hear(header: string | undefined): void {
    if (header === undefined || this.now() !== undefined) return;
    if (/^[1-9]\d*$/.test(header)) this.correct(BigInt(header));
  }

  correct(millis: number | bigint): void {
    this.#heard = { millis: BigInt(millis), at: performance.now(), atWall: Date.now() };
  }
}
