// Makes whole results of the differences that a gateway sends for one watch.

/** A positive number keeps that many bytes, a negative one drops them, and a string is inserted. */
export type Edits = (number | string)[];

const BEFORE_RESULT = '"result":';
const AFTER_RESULT = ',"version":';

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true });

/** The text of the last result that the watch's socket has brought. */
export class LastResult {
  /** It is encoded only once a difference comes. */
  #text: string | Uint8Array = "";

  /** Returns the result as JSON. */
  onWhole(frame: string): string {
    const start = frame.indexOf(BEFORE_RESULT) + BEFORE_RESULT.length;
    this.#text = frame.slice(start, frame.lastIndexOf(AFTER_RESULT));
    return this.#text;
  }

  /** Returns the new result as JSON, and throws if the steps do not fit. */
  onDifference(steps: Edits[]): string {
    const old = typeof this.#text === "string" ? encoder.encode(this.#text) : this.#text;
    const text = steps.reduce(apply, old);
    this.#text = text;
    return decoder.decode(text);
  }
}

function apply(old: Uint8Array, edits: Edits): Uint8Array {
  const parts: Uint8Array[] = [];
  let used = 0;
  for (const edit of edits) {
    if (typeof edit === "string") {
      parts.push(encoder.encode(edit));
      continue;
    }
    if (edit > 0) parts.push(old.subarray(used, used + edit));
    used += Math.abs(edit);
  }
  if (used > old.length) throw new RangeError("a difference does not fit");
  parts.push(old.subarray(used));

  const text = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let filled = 0;
  for (const part of parts) {
    text.set(part, filled);
    filled += part.length;
  }
  return text;
}
