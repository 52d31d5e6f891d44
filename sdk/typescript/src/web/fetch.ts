// `fetch`, `Request` and `Response`, with whole bodies: there are no streams.
// The host makes each request, and decides where one may go. It also adds the property `body`, in
// `crates/roost-sandbox/src/tasks/body.js`.

import { host } from "../host.js";
import { view } from "./bytes.js";
import { Blob, bytesOf, FormData, readForm, writeForm } from "./forms.js";
import { cancel, onCompletion } from "./operations.js";

type Content = string | URLSearchParams | Blob | ArrayBuffer | ArrayBufferView | null | undefined;
export type BodyInit = Content | FormData;

/** Text as it is, or a copy of other bytes. */
function contentOf(body: Content): string | Uint8Array {
  if (typeof body === "string") return body;
  if (body === null || body === undefined) return NO_BYTES;
  if (body instanceof URLSearchParams) return body.toString();
  if (body instanceof Blob) return bytesOf(body).slice();
  if (body instanceof ArrayBuffer || ArrayBuffer.isView(body)) return view(body).slice();
  throw new TypeError("a body is text, bytes, a Blob, FormData or URLSearchParams");
}

function typeOf(body: Content): string | undefined {
  if (typeof body === "string") return "text/plain;charset=UTF-8";
  if (body instanceof URLSearchParams) return "application/x-www-form-urlencoded;charset=UTF-8";
  if (body instanceof Blob) return body.type;
}

const NO_BYTES = new Uint8Array();

/** The key of a body's bytes. `body.js` finds it as the only symbol of an empty `Response`. */
export const content = Symbol();

/** What the host takes for a response. The last is its headers' names and values in turn. */
export let outgoing: (body: Body, status: number) => [number, string | Uint8Array, string[]];

let receive: (body: Body, headers: HeadersInit | undefined) => void;

/** Most are text with no header but its type, and go to the host with no bytes or `Headers` made. */
class Body {
  #content: string | Uint8Array;
  #type: string | undefined;
  #headers: Headers | undefined;
  /** Headers that the host has checked, until they are read. */
  #received: HeadersInit | undefined;
  /** The bytes, whole. It is null if there are none. */
  declare readonly body: Uint8Array<ArrayBuffer> | null;

  static {
    receive = (body, headers) => {
      body.#received = headers;
    };
    outgoing = (body, status) => {
      if (body.#headers ?? body.#received) return [status, body.#content, [...body.headers].flat()];
      return [status, body.#content, body.#type ? ["content-type", body.#type] : []];
    };
  }

  constructor(given: BodyInit, headers: HeadersInit | undefined, type?: string) {
    const body = typeof given === "object" && given instanceof FormData ? writeForm(given) : given;
    this.#content = contentOf(body);
    this.#type = type ?? typeOf(body);
    if (headers !== undefined) this.#setHeaders(headers);
    if (this.#content === NO_BYTES) {
      Object.defineProperty(this, content, { value: NO_BYTES, configurable: true });
    }
  }

  #setHeaders(given?: HeadersInit): Headers {
    const headers = new Headers(given);
    if (this.#type && !headers.has("content-type")) headers.set("content-type", this.#type);
    this.#headers = headers;
    return headers;
  }

  get headers(): Headers {
    return this.#headers ?? this.#setHeaders(this.#received);
  }

  get [content](): Uint8Array {
    if (typeof this.#content === "string") this.#content = new TextEncoder().encode(this.#content);
    return this.#content;
  }

  async bytes(): Promise<Uint8Array<ArrayBuffer>> {
    return this[content].slice();
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return this[content].slice().buffer;
  }

  async text(): Promise<string> {
    return new TextDecoder().decode(this[content]);
  }

  // biome-ignore lint/suspicious/noExplicitAny: as in the standard's types
  async json(): Promise<any> {
    return JSON.parse(await this.text());
  }

  async blob(): Promise<Blob> {
    return new Blob([this[content]], { type: this.headers.get("content-type") ?? "" });
  }

  async formData(): Promise<FormData> {
    return readForm(this.headers.get("content-type") ?? "", this[content]);
  }
}

export interface RequestInit {
  method?: string;
  headers?: HeadersInit;
  body?: BodyInit;
  signal?: AbortSignal | null;
  redirect?: RequestRedirect;
  integrity?: string;
}

/** Undefined if nothing can abort the request. */
let signalOf: (request: Request) => AbortSignal | undefined;

export class Request extends Body {
  readonly url: string;
  readonly method: string;
  readonly redirect: RequestRedirect;
  #signal: AbortSignal | undefined;

  static {
    signalOf = (request) => request.#signal;
  }

  constructor(input: string | URL | Request, init: RequestInit = {}) {
    const base = input instanceof Request ? input : undefined;
    super(init.body ?? base?.[content], init.headers ?? base?.headers);
    this.url = base?.url ?? new URL(String(input)).href;
    this.method = (init.method ?? base?.method ?? "GET").toUpperCase();
    this.#signal = init.signal ?? (base && signalOf(base));
    this.redirect = init.redirect ?? base?.redirect ?? "manual";
    if (init.integrity) throw new TypeError("`integrity` is not supported");
  }

  get signal(): AbortSignal {
    this.#signal ??= new AbortController().signal;
    return this.#signal;
  }

  clone(): Request {
    return new Request(this);
  }
}

export interface ResponseInit {
  status?: number;
  statusText?: string;
  headers?: HeadersInit;
}

const NO_INIT: ResponseInit = {};

export class Response extends Body {
  readonly status: number;
  readonly statusText: string;
  readonly url: string = "";

  constructor(body?: BodyInit, init: ResponseInit = NO_INIT, type?: string) {
    super(body, init.headers, type);
    this.status = init.status ?? 200;
    this.statusText = init.statusText ?? "";
    if (!(this.status >= 200 && this.status < 600)) throw new RangeError("a status is 200 to 599");
  }

  static json(value: unknown, init?: ResponseInit): Response {
    return new Response(JSON.stringify(value), init, "application/json");
  }

  static redirect(url: string | URL, status = 302): Response {
    return new Response(null, { status, headers: { location: String(url) } });
  }

  get ok(): boolean {
    return this.status < 300;
  }

  clone(): Response {
    const { status, statusText, headers, url } = this;
    return Object.assign(new Response(this[content], { statusText, headers }), { status, url });
  }
}

const REDIRECTS = [301, 302, 303, 307, 308];

export function fetch(input: string | URL | Request, init?: RequestInit): Promise<Response> {
  return new Promise((resolve, reject) => {
    const request = new Request(input, init);
    const { method, url, headers } = request;
    const signal = signalOf(request);
    signal?.throwIfAborted();
    const operation = host.fetch({ method, url, headers: [...headers] }, request[content]);
    signal?.addEventListener("abort", () => {
      cancel(operation);
      reject(signal.reason);
    });
    const respond = (error: string | undefined, head: ResponseInit, body: Uint8Array) => {
      if (error !== undefined) throw new TypeError(`fetch failed: ${error}`);
      const { status, statusText } = head;
      // A server may give a status that the constructor would refuse, such as 999.
      const response = Object.assign(new Response(body, { statusText }), { status, url });
      receive(response, head.headers);
      if (request.redirect !== "manual" && REDIRECTS.includes(response.status)) {
        throw new TypeError('fetch got a redirect, and follows none: use `redirect: "manual"`');
      }
      return response;
    };
    onCompletion(operation, (error: string | undefined, head: ResponseInit, body: Uint8Array) => {
      try {
        resolve(respond(error, head, body));
      } catch (thrown) {
        reject(thrown);
      }
    });
  });
}
