// The seats that this buyer holds. The public chart names no buyers, so the tab remembers its own.

import type { Memory } from "./memory.js";

export const HOLD_MS = 120_000;

export class Holds {
  readonly #memory: Memory;
  /** When each seat's hold ends, by this browser's clock. */
  readonly #ends: Map<number, number>;

  constructor(memory: Memory) {
    this.#memory = memory;
    this.#ends = new Map(memory.holds);
  }

  get seats(): number[] {
    return [...this.#ends.keys()].filter((seat) => this.has(seat));
  }

  get msUntilFirstEnds(): number {
    return Math.min(...this.seats.map((seat) => this.#ends.get(seat) ?? 0)) - Date.now();
  }

  has(seat: number): boolean {
    return (this.#ends.get(seat) ?? 0) > Date.now();
  }

  add(seat: number, askedAt: number): void {
    this.#ends.set(seat, askedAt + HOLD_MS);
    this.#save();
  }

  remove(seats: number[]): void {
    for (const seat of seats) this.#ends.delete(seat);
    this.#save();
  }

  #save(): void {
    this.#memory.holds = [...this.#ends];
  }
}
