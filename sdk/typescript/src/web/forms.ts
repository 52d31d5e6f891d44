// `Blob`, `File` and `FormData`, and the bodies of forms.

import { host } from "../host.js";
import { join, view } from "./bytes.js";

type BlobPart = string | Blob | ArrayBuffer | ArrayBufferView;

/** Not a copy. */
export let bytesOf: (blob: Blob) => Uint8Array<ArrayBuffer>;

function encode(part: BlobPart): Uint8Array {
  if (part instanceof Blob) return bytesOf(part);
  const isBytes = part instanceof ArrayBuffer || ArrayBuffer.isView(part);
  return isBytes ? view(part) : new TextEncoder().encode(String(part));
}

export class Blob {
  readonly #bytes: Uint8Array<ArrayBuffer>;
  readonly size: number;
  readonly type: string;

  static {
    bytesOf = (blob) => blob.#bytes;
  }

  constructor(parts: Iterable<BlobPart> = [], { type = "" }: { type?: string } = {}) {
    this.#bytes = join(Array.from(parts, encode));
    this.size = this.#bytes.length;
    this.type = /^[ -~]*$/.test(type) ? type.toLowerCase() : "";
  }

  slice(start?: number, end?: number, type?: string): Blob {
    return new Blob([this.#bytes.subarray(start, end)], { type });
  }

  async bytes(): Promise<Uint8Array<ArrayBuffer>> {
    return this.#bytes.slice();
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return this.#bytes.slice().buffer;
  }

  async text(): Promise<string> {
    return new TextDecoder().decode(this.#bytes);
  }
}

export class File extends Blob {
  readonly lastModified: number;

  constructor(
    parts: Iterable<BlobPart>,
    readonly name: string,
    options: { type?: string; lastModified?: number } = {},
  ) {
    super(parts, options);
    this.lastModified = options.lastModified ?? Date.now();
  }
}

type Entry = [name: string, value: string | File];

function entry(name: string, value: string | Blob, fileName?: string): Entry {
  if (!(value instanceof Blob)) return [String(name), String(value)];
  if (value instanceof File && fileName === undefined) return [String(name), value];
  return [String(name), new File([value], fileName ?? "blob", value)];
}

export class FormData {
  #entries: Entry[] = [];

  append(name: string, value: string | Blob, fileName?: string): void {
    this.#entries.push(entry(name, value, fileName));
  }

  set(name: string, value: string | Blob, fileName?: string): void {
    const first = this.#entries.findIndex(([it]) => it === String(name));
    this.delete(name);
    this.#entries.splice(first < 0 ? Infinity : first, 0, entry(name, value, fileName));
  }

  delete(name: string): void {
    this.#entries = this.#entries.filter(([it]) => it !== String(name));
  }

  get(name: string): string | File | null {
    return this.getAll(name)[0] ?? null;
  }

  getAll(name: string): (string | File)[] {
    return this.#entries.filter(([it]) => it === String(name)).map(([, value]) => value);
  }

  has(name: string): boolean {
    return this.get(name) !== null;
  }

  forEach(
    visit: (value: string | File, name: string, form: FormData) => void,
    self?: unknown,
  ): void {
    for (const [name, value] of this) visit.call(self, value, name, this);
  }

  entries(): IterableIterator<Entry> {
    return this.#entries.map((it): Entry => [...it]).values();
  }

  keys(): IterableIterator<string> {
    return this.#entries.map(([name]) => name).values();
  }

  values(): IterableIterator<string | File> {
    return this.#entries.map(([, value]) => value).values();
  }

  [Symbol.iterator](): IterableIterator<Entry> {
    return this.entries();
  }
}

// Libraries tell them apart by this.
for (const [value, { prototype }] of Object.entries({ Blob, File, FormData })) {
  Object.defineProperty(prototype, Symbol.toStringTag, { value, configurable: true });
}

const withCrLf = (text: string) => text.replace(/\r\n|\r|\n/g, "\r\n");
const quote = (text: string) => `"${text.replace(/["\r\n]/g, encodeURIComponent)}"`;
const unquote = (text: string) => text.replace(/%(22|0D|0A)/g, decodeURIComponent);

export function writeForm(form: FormData): Blob {
  const boundary = `roost-${crypto.randomUUID()}`;
  const parts = [...form].flatMap(([name, value]) => {
    const head = `--${boundary}\r\nContent-Disposition: form-data; name=${quote(withCrLf(name))}`;
    if (typeof value === "string") return [`${head}\r\n\r\n${withCrLf(value)}\r\n`];
    const type = value.type || "application/octet-stream";
    return [
      `${head}; filename=${quote(value.name)}\r\nContent-Type: ${type}\r\n\r\n`,
      value,
      "\r\n",
    ];
  });
  const type = `multipart/form-data; boundary=${boundary}`;
  return new Blob([...parts, `--${boundary}--\r\n`], { type });
}

export function readForm(type: string, body: Uint8Array): FormData {
  const form = new FormData();
  const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
  if (/^application\/x-www-form-urlencoded\s*(;|$)/i.test(type)) {
    // The constructor would drop a question mark at the start.
    for (const pair of new URLSearchParams(`&${decoder.decode(body)}`)) form.append(...pair);
    return form;
  }
  const parts = host.multipart(type, body);
  if (typeof parts === "string") throw new TypeError(`the body is not a form: ${parts}`);
  for (const [name, file, kind = "text/plain", bytes] of parts) {
    if (name === undefined) throw new TypeError("a part of the form has no name");
    if (file === undefined) form.append(unquote(name), decoder.decode(bytes));
    else form.append(unquote(name), new File([bytes], unquote(file), { type: kind }));
  }
  return form;
}
