// Numbers that a double would change, which JavaScript has no type for.

/**
 * A decimal with more digits than a double holds. It is sent back, and printed, as it was written.
 * Arithmetic uses the nearest double.
 */
export class LongDecimal extends Number {
  readonly text: string;

  constructor(text: string) {
    if (!NUMBER.test(text)) throw new TypeError(`${JSON.stringify(text)} is not a JSON number`);
    super(text);
    this.text = text;
    Object.freeze(this);
  }

  override toString(): string {
    return this.text;
  }
}

const NUMBER = /^-?(0|[1-9]\d*)(?:\.(\d+))?(?:[eE]([+-]?\d+))?$/;

/** Whether a JSON number has the same value once it has been read as a double and written again. */
export function survivesAsDouble(text: string): boolean {
  const again = String(Number(text));
  return again === text || magnitudeOf(again) === magnitudeOf(text);
}

/** The same for every spelling of one number. */
function magnitudeOf(text: string): string | undefined {
  const [, whole, fraction = "", exponent = "0"] = NUMBER.exec(text) ?? [];
  if (whole === undefined) return undefined;
  const padded = whole + fraction;
  const first = padded.search(/[1-9]/);
  if (first < 0) return "0";
  let end = padded.length;
  while (padded[end - 1] === "0") end--;
  return `0.${padded.slice(first, end)}e${Number(exponent) + whole.length - first}`;
}
