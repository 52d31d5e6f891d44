// The seats that this buyer holds. The public chart names no buyers, so the tab remembers its own.

export const HOLD_MS = 120_000;

export class Holds {
  readonly #storageKey: string;
  /** When each seat's hold ends, by this browser's clock. */
  readonly #ends: Map<number, number>;

  constructor(sale: string, buyer: string) {
    this.#storageKey = JSON.stringify(["holds", sale, buyer]);
    this.#ends = new Map(JSON.parse(sessionStorage.getItem(this.#storageKey) ?? "[]"));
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
    sessionStorage.setItem(this.#storageKey, JSON.stringify([...this.#ends]));
  }
}
