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

interface Seen {
  version: number;
  /** Of the latest request that has shown one. Unless it is the session's, `version` may be too low. */
  era: number;
}

export class Session {
  /** By object, least recently seen first. */
  #versions = new Map<string, Seen>();
  /** Objects go by their paths until a route names one, which spares most clients the digests. */
  #goesByDigests = false;
  #hasForgotten = false;
  #era = 0;
  #eraOfLastWrite = 0;
  #hiddenUntil = 0;
  /** What routes have kept from the present token, which the next may be able to read. */
  #hidden: { mayWrite: boolean } | undefined;
  #tokens = 0;
  #eraOfLastReveal = 0;
  readonly #idleKeys: Key[] = [];

  /** It rises whenever a route has seen more versions than it could name, or than it named to another token. */
  get era(): number {
    return this.#era;
  }

  /** `era` is that of the request, since an answer to an earlier one may lack what was not named. */
  saw(path: string, version: number, era = this.#era): void {
    this.#raise(this.#nameOf(path), version, era);
  }

  #raise(object: string, version: number, era: number): void {
    const seen = this.#versions.get(object) ?? { version, era };
    seen.version = Math.max(seen.version, version);
    seen.era = Math.max(seen.era, era);
    this.#versions.delete(object);
    this.#versions.set(object, seen);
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
    const seen = this.#versions.get(object);
    if (seen === undefined) return this.#hasForgotten ? undefined : 0;
    return seen.era === this.#era ? seen.version : undefined;
  }

  /** The highest version that an answer has named, whatever routes have left unnamed. */
  highestNamed(path: string): number | undefined {
    return this.#versions.get(this.#nameOf(path))?.version;
  }

  hasUnnamedWriteSince(era: number): boolean {
    return this.#eraOfLastWrite > era;
  }

  /** How often the token has changed. */
  get tokens(): number {
    return this.#tokens;
  }

  onNewToken(): void {
    this.#tokens++;
    this.#reveal();
  }

  /** Whether a copy that was asked in that era may lack what a new token has brought within reach. */
  hasRevealedSince(era: number): boolean {
    return this.#eraOfLastReveal > era;
  }

  #reveal(): void {
    if (this.#hidden !== undefined && !this.mayAskRouteForCopies) {
      this.#beginEra(this.#hidden.mayWrite);
      this.#eraOfLastReveal = this.#era;
    }
    this.#hidden = undefined;
  }

  #beginEra(mayWrite: boolean): void {
    this.#hasForgotten = true;
    this.#era++;
    if (mayWrite) this.#eraOfLastWrite = this.#era;
  }

  /**
   * `seen` has `DIGEST.HIGHEST` for each object, and `.LOWEST` if that differs, with `_` between.
   * `era` and `tokens` are those of the request.
   */
  sawByRoute(
    seen: string,
    { era, tokens }: Pick<Session, "era" | "tokens">,
    mayWrite: boolean,
  ): void {
    for (const [object = "", highest] of this.#entriesOf(seen)) {
      if (highest !== undefined) this.#raise(object, Number(highest), era);
      if (object === HIDDEN || object === MORE) this.#hiddenUntil = performance.now() + STALE_MS;
      if (object === MORE) this.#beginEra(mayWrite);
      if (object === HIDDEN) {
        this.#hidden = { mayWrite: mayWrite || this.#hidden?.mayWrite === true };
        if (tokens !== this.#tokens) this.#reveal();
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
