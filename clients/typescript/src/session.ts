// What one client remembers so that its writes apply once and its reads never go backwards.

import { randomText } from "./random.js";

const REMEMBERED_OBJECTS = 100_000;

interface Key {
  text: string;
  sequence: number;
}

export class Session {
  /** By object, least recently seen first. */
  readonly #versions = new Map<string, number>();
  #hasForgotten = false;
  readonly #idleKeys: Key[] = [];

  saw(object: string, version: number): void {
    const highest = Math.max(version, this.#versions.get(object) ?? 0);
    this.#versions.delete(object);
    this.#versions.set(object, highest);
    if (this.#versions.size > REMEMBERED_OBJECTS) {
      this.#versions.delete(this.#versions.keys().next().value as string);
      this.#hasForgotten = true;
    }
  }

  /** The least version that a copy may answer from. With none, only the owner is safe to ask. */
  floor(object: string): number | undefined {
    return this.#versions.get(object) ?? (this.#hasForgotten ? undefined : 0);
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
