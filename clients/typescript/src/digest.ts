// The name by which a route's answer knows an object. It is part of a SHA-256, so it
// shows no id, and nobody can choose an id that shares another's. WebCrypto has no synchronous one.

const DIGEST_WORDS = 3;
const PRIMES = Array.from({ length: 310 }, (_, nth) => nth + 2).filter((number) => {
  for (let factor = 2; factor * factor <= number; factor++) if (number % factor === 0) return false;
  return true;
});
const fractionOf = (root: number) => ((root % 1) * 2 ** 32) | 0;
const FIRST_STATE = PRIMES.slice(0, 8).map((prime) => fractionOf(Math.sqrt(prime)));
const ROUNDS = Int32Array.from(PRIMES, (prime) => fractionOf(Math.cbrt(prime)));
const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

type State = [number, number, number, number, number, number, number, number];

const encoder = new TextEncoder();
const schedule = new Int32Array(64);
/** Used again for each name that fits, since an allocation costs more than the hash. */
const usual = new Uint8Array(1024);
const usualView = new DataView(usual.buffer);

/** `path` is the object's in a URL. */
export function digestOf(path: string): string {
  const name = decodeURIComponent(path.slice("/v1/objects/".length));
  const room = 3 * name.length + 128;
  const bytes = room <= usual.length ? usual : new Uint8Array(room);
  const view = bytes === usual ? usualView : new DataView(bytes.buffer);
  const { written } = encoder.encodeInto(name, bytes);
  const end = Math.ceil((written + 9) / 64) * 64;
  bytes.fill(0, written, end)[written] = 0x80;
  view.setUint32(end - 4, written * 8);

  let state = FIRST_STATE as State;
  for (let start = 0; start < end; start += 64) state = compress(state, view, start);
  let text = "";
  for (let nth = 0; nth < 4 * DIGEST_WORDS; nth++) {
    text += HEX[((state[nth >> 2] as number) >>> (24 - 8 * (nth & 3))) & 255];
  }
  return text;
}

function rotate(word: number, bits: number): number {
  return (word >>> bits) | (word << (32 - bits));
}

function scheduled(round: number): number {
  return schedule[round] as number;
}

function compress(state: State, message: DataView, start: number): State {
  let [a, b, c, d, e, f, g, h] = state;
  for (let round = 0; round < 64; round++) {
    if (round < 16) schedule[round] = message.getInt32(start + 4 * round);
    else {
      const early = scheduled(round - 15);
      const late = scheduled(round - 2);
      schedule[round] =
        scheduled(round - 16) +
        (rotate(early, 7) ^ rotate(early, 18) ^ (early >>> 3)) +
        scheduled(round - 7) +
        (rotate(late, 17) ^ rotate(late, 19) ^ (late >>> 10));
    }
    const choice = (rotate(e, 6) ^ rotate(e, 11) ^ rotate(e, 25)) + ((e & f) ^ (~e & g));
    const first = (h + choice + (ROUNDS[round] as number) + scheduled(round)) | 0;
    const second = (rotate(a, 2) ^ rotate(a, 13) ^ rotate(a, 22)) + ((a & b) ^ (a & c) ^ (b & c));
    h = g;
    g = f;
    f = e;
    e = (d + first) | 0;
    d = c;
    c = b;
    b = a;
    a = (first + second) | 0;
  }
  return [a, b, c, d, e, f, g, h].map((word, nth) => (word + (state[nth] as number)) | 0) as State;
}
