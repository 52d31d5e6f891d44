// Brings calls back to the nearest healthy gateway, once nothing has failed for a while.

import type { LivenessProbe } from "./liveness-probe.js";

/**
 * Longer than a gateway takes to fail a call or a watch. Else one that is going down the list would
 * be sent back to its top, and never reach the gateway that has a path to its object.
 */
const CALM_MS = 10_000;
/** Each one that is asked may cost a new connection. */
const MAX_ASKED = 16;

export class Failback {
  #troubles = 0;
  #dueAt = 0;

  /** A gateway has failed something, whether or not it was still in use. */
  postpone(): void {
    this.#troubles++;
    this.#dueAt = performance.now() + CALM_MS;
  }

  /** If it is time, asks the gateways before `inUse`, and names each that is healthy. */
  consider(all: LivenessProbe[], inUse: number, onHealthy: (index: number) => void): void {
    if (inUse === 0 || performance.now() < this.#dueAt) return;
    this.#dueAt = performance.now() + CALM_MS;
    const troubles = this.#troubles;
    all.slice(0, Math.min(inUse, MAX_ASKED)).forEach(async (gateway, index) => {
      if ((await gateway.probe()) === "healthy" && troubles === this.#troubles) onHealthy(index);
    });
  }
}
