// The seats that this buyer holds. The public chart names no buyers, so the browser remembers its own.

import type { Memory } from "./memory.js";

export const HOLD_MS = 120_000;

export class Holds {
  readonly #memory: Memory;
  /** When each seat's hold ends, by this browser's clock. */
  #ends = new Map<number, number>();
  /** The same for seats with an unanswered call. That may still apply, so only the hall can tell. */
  #doubts = new Map<number, number>();
  #changes = 0;

  constructor(memory: Memory) {
    this.#memory = memory;
    this.#load();
    // Another of the buyer's tabs has changed them.
    addEventListener("storage", () => this.#load());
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
    // A needless save could undo what another tab has just saved.
    if (!seats.some((seat) => this.#ends.has(seat) || this.#doubts.has(seat))) return;
    for (const seat of seats) {
      this.#ends.delete(seat);
      this.#doubts.delete(seat);
    }
    this.#save();
  }

  /** Returns the seats whose holds have ended since it was last called. */
  takeLapsed(): number[] {
    const lapsed = [...this.#ends.keys()].filter((seat) => !this.has(seat));
    if (lapsed.length > 0) this.remove(lapsed);
    return lapsed;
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

  #load(): void {
    this.#changes++;
    this.#ends = new Map(this.#memory.holds);
    this.#doubts = new Map(this.#memory.doubts);
  }

  #save(): void {
    this.#changes++;
    this.#memory.holds = [...this.#ends];
    this.#memory.doubts = [...this.#doubts];
  }
}
