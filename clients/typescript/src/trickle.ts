// Tells a slow link from a silent gateway.
//
// While a long answer trickles in, the gateway is alive, and its other answers may be queued behind
// that one. So none of its calls is given up. A prompt answer excuses no other call's silence.

/** An answer that has been arriving for this long is a slow one. */
const SLOW_MS = 250;
/** A slow link pauses for this long when it loses a packet. */
const PAUSE_MS = 1_000;

export class Trickle {
  #lastAt = -Infinity;

  /** Notes another part of an answer that began to arrive at `began`. */
  onPart(began: number): void {
    const now = performance.now();
    if (now - began >= SLOW_MS) this.#lastAt = now;
  }

  /** When a part of a slow answer last came. */
  get lastAt(): number {
    return this.#lastAt;
  }

  get isFlowing(): boolean {
    return performance.now() - this.#lastAt < PAUSE_MS;
  }
}
