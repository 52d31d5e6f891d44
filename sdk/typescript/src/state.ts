// An object's stored fields. Each read gives a fresh copy, so a change counts only once it is `set`.

import { host, UNLISTED } from "./host.js";
import { type Input, type ListPage, type Output, type Type, withNulls } from "./types.js";

export abstract class Field {
  /** @internal */
  place: number = UNLISTED;
  /** @internal */
  readonly declared: object;

  constructor(declared: object) {
    this.declared = declared;
  }
}

/** One value. It is read and written whole, so whatever grows belongs in a table or a list. */
export class Cell<Out, In = Out> extends Field {
  get(): Out {
    return host.get(this.place);
  }

  set(value: In): void {
    host.set(this.place, undefined, value);
  }

  /** Stores what `change` returns, and returns it. To clear an optional value, return `null`. */
  update(change: (value: Out) => In): In {
    const stored = this.get();
    const value = change(stored);
    // TypeScript lets a function with no `return` pass for one that returns an optional value.
    if (value === undefined && stored !== undefined) {
      throw new TypeError("`update` got nothing back: return the new value, or `null` to clear it");
    }
    this.set(value);
    return value;
  }

  /** Returns the value and frees its row, so the cell has its initial value again. */
  take(): Out {
    const value = this.get();
    host.remove(this.place);
    return value;
  }
}

/** A key, or the first parts of a tuple key. Those stand for all the keys that start with them. */
export type KeyStart<Key> = Key extends [...infer First, unknown] ? Key | KeyStart<First> : Key;

type Start<Key> = { from?: Key; after?: never } | { from?: never; after?: Key };
type End<Key> = { through?: Key; before?: never } | { through?: never; before?: Key };

/** `from` and `through` include their key, and `after` and `before` do not. */
export type Range<Key> = Start<Key> & End<Key> & { reverse?: boolean };

function* entries<Key, Value>(field: Field, range: Range<unknown>): Generator<[Key, Value], void> {
  const { from, after, through, before, reverse = false } = range;
  const [skipsStart, hasEnd] = [after !== undefined, through !== undefined];
  const scan = host.scan(field.place, after ?? from, skipsStart, through ?? before, hasEnd);
  for (;;) {
    const entry = host.next<Key, Value>(scan, reverse);
    if (entry === undefined) return;
    yield entry;
  }
}

/** An ordered map with one row for each entry. */
export class Table<Key, Out, In = Out> extends Field {
  get(key: Key): Out | undefined {
    return host.get(this.place, key);
  }

  has(key: Key): boolean {
    return host.has(this.place, key);
  }

  set(key: Key, value: In): void {
    host.set(this.place, key, value);
  }

  /** Counts as a write even if the key is absent, since finding out would cost a read. */
  delete(key: Key): void {
    host.remove(this.place, key);
  }

  /** The entries in the range, in order, read as they are asked for. */
  range(range: Range<KeyStart<Key>> = {}): Generator<[Key, Out], void> {
    return entries(this, range);
  }

  [Symbol.iterator](): Generator<[Key, Out], void> {
    return this.range();
  }
}

/** A sequence that only grows, with one row for each item. */
export class List<Out, In = Out> extends Field {
  get length(): number {
    return host.length(this.place);
  }

  get(position: number): Out | undefined {
    return position < 0 ? undefined : host.get(this.place, position);
  }

  /** Appends the item and returns its position, counting from 0. */
  push(item: In): number {
    return host.push(this.place, item);
  }

  /**
   * Clients can follow the list through a read-only method that takes `from` and returns this. A
   * negative `from` counts back from the end. With none, it gives the last few entries.
   */
  page(from: number | undefined): ListPage<Out> {
    return host.page(this.place, from ?? null);
  }

  /** The items at position `from` and after, read as they are asked for. */
  *range({ from = 0, reverse = false } = {}): Generator<Out, void> {
    const scan = host.scan(this.place, Math.max(from, 0), false, undefined, false);
    for (;;) {
      const entry = host.next<number, Out>(scan, reverse);
      if (entry === undefined) return;
      yield entry[1];
    }
  }

  [Symbol.iterator](): Generator<Out, void> {
    return this.range();
  }
}

export function cell<T extends Type>(value: T, initial: Input<T>): Cell<Output<T>, Input<T>> {
  return new Cell({ layout: { cell: withNulls(value, initial) ?? null }, value });
}

/** A key is an integer, a string, an enum or a tuple of those. */
export function table<K extends Type, V extends Type>(
  key: K,
  value: V,
): Table<Output<K>, Output<V>, Input<V>> {
  return new Table({ layout: { table: key }, value });
}

export function list<T extends Type>(item: T): List<Output<T>, Input<T>> {
  return new List({ layout: "list", value: item });
}
