// What one client remembers so that its writes apply once and its reads never go backwards.

import { digestOf } from "./digest.js";
import { randomText } from "./random.js";

const REMEMBERED_OBJECTS = 100_000;
/** The bound on a snapshot's staleness, with room for clocks that run at different rates. */
const STALE_MS = 3_000;
/** In a route's answer: it has used an object whose versions its caller may not know. */
const HIDDEN = "hidden";
/** It has used more objects than it can name. */
const MORE = "more";

interface Key {
  text: string;
  sequence: number;
}

export class Session {
  /** By object, least recently seen first. */
  #versions = new Map<string, number>();
  /** Objects go by their paths until a route names one, which spares most clients the digests. */
  #goesByDigests = false;
  #hasForgotten = false;
  #era = 0;
  #hiddenUntil = 0;
  readonly #idleKeys: Key[] = [];

  /** It rises whenever all versions are forgotten. */
  get era(): number {
    return this.#era;
  }

  /** `era` is that of the request, since an answer to an earlier one may lack what was forgotten. */
  saw(path: string, version: number, era = this.#era): void {
    this.#raise(this.#nameOf(path), version, era);
  }

  #raise(object: string, version: number, era: number): void {
    if (era !== this.#era && !this.#versions.has(object)) return;
    const highest = Math.max(version, this.#versions.get(object) ?? 0);
    this.#versions.delete(object);
    this.#versions.set(object, highest);
    if (this.#versions.size > REMEMBERED_OBJECTS) {
      this.#versions.delete(this.#versions.keys().next().value as string);
      this.#hasForgotten = true;
    }
  }

  /** The least version that a copy may answer from. With none, only the owner is safe to ask. */
  floor(path: string): number | undefined {
    return this.#floorOf(this.#nameOf(path));
  }

  #floorOf(object: string): number | undefined {
    return this.#versions.get(object) ?? (this.#hasForgotten ? undefined : 0);
  }

  /** `seen` has `DIGEST.HIGHEST` for each object, and `.LOWEST` if that differs, with `_` between. */
  sawByRoute(seen: string, era: number): void {
    for (const [object = "", highest] of this.#entriesOf(seen)) {
      if (highest !== undefined) this.#raise(object, Number(highest), era);
      if (object === HIDDEN || object === MORE) this.#hiddenUntil = performance.now() + STALE_MS;
      if (object === MORE) {
        this.#versions.clear();
        this.#hasForgotten = true;
        this.#era++;
      }
    }
  }

  /** Only once every copy has the versions that a route has seen and could not name. */
  get mayAskRouteForCopies(): boolean {
    return performance.now() >= this.#hiddenUntil;
  }

  isAheadOfRoute(seen: string): boolean {
    const isAhead = ([object = "", highest, lowest = highest]: string[]) =>
      object === MORE ||
      (lowest !== undefined && Number(lowest) < (this.#floorOf(object) ?? Infinity));
    return this.#entriesOf(seen).some(isAhead);
  }

  #entriesOf(seen: string): string[][] {
    if (seen === "") return [];
    if (!this.#goesByDigests) {
      this.#versions = new Map(Array.from(this.#versions, ([path, it]) => [digestOf(path), it]));
      this.#goesByDigests = true;
    }
    return seen.split("_").map((entry) => entry.split("."));
  }

  #nameOf(path: string): string {
    return this.#goesByDigests ? digestOf(path) : path;
  }

  /**
   * Runs one write under a key that no other write in flight has. Keys are used again with a
   * higher sequence number, so an object keeps one record for many writes.
   */
  async withKey<T>(write: (key: string, sequence: number) => Promise<T>): Promise<T> {
    const { text, sequence } = this.#idleKeys.pop() ?? { text: randomText(), sequence: 1 };
    try {
      return await write(text, sequence);
    } finally {
      this.#idleKeys.push({ text, sequence: sequence + 1 });
    }
  }
}
