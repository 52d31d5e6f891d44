// The seats that this buyer holds. The public chart names no buyers, so the tab remembers its own.

import type { Memory } from "./memory.js";

export const HOLD_MS = 120_000;

export class Holds {
  readonly #memory: Memory;
  /** When each seat's hold ends, by this browser's clock. */
  readonly #ends: Map<number, number>;
  /** The same for seats with an unanswered call. That may still apply, so only the hall can tell. */
  readonly #doubts: Map<number, number>;
  #changes = 0;

  constructor(memory: Memory) {
    this.#memory = memory;
    this.#ends = new Map(memory.holds);
    this.#doubts = new Map(memory.doubts);
  }

  get seats(): number[] {
    return [...this.#ends.keys()].filter((seat) => this.has(seat));
  }

  get doubted(): number[] {
    return [...this.#doubts].filter(([, end]) => end > Date.now()).map(([seat]) => seat);
  }

  get msUntilFirstEnds(): number {
    return Math.min(...this.seats.map((seat) => this.#ends.get(seat) ?? 0)) - Date.now();
  }

  has(seat: number): boolean {
    return (this.#ends.get(seat) ?? 0) > Date.now();
  }

  add(seat: number, askedAt: number): void {
    this.#ends.set(seat, askedAt + HOLD_MS);
    this.#doubts.delete(seat);
    this.#save();
  }

  remove(seats: number[]): void {
    for (const seat of seats) {
      this.#ends.delete(seat);
      this.#doubts.delete(seat);
    }
    this.#save();
  }

  /** Comes before a hold or a release is sent, since the tab may be gone before its answer. */
  doubt(seat: number): void {
    const end = this.has(seat) ? this.#ends.get(seat) : undefined;
    this.#doubts.set(seat, end ?? Date.now() + HOLD_MS);
    this.#ends.delete(seat);
    this.#save();
  }

  /** Takes the hall's word for a doubted seat, unless something has changed meanwhile. */
  async check(seat: number, isMine: () => Promise<boolean>): Promise<void> {
    const [end, changes] = [this.#doubts.get(seat), this.#changes];
    if (end === undefined) return;
    const has = await isMine();
    if (changes !== this.#changes || has === this.#ends.has(seat)) return;
    if (has) this.#ends.set(seat, end);
    else this.#ends.delete(seat);
    this.#save();
  }

  #save(): void {
    this.#changes++;
    this.#memory.holds = [...this.#ends];
    this.#memory.doubts = [...this.#doubts];
  }
}
