// `fetch`, `Request` and `Response`, with whole bodies: there are no streams, blobs or multipart forms.
// The host makes each request, and decides where one may go. It also adds the property `body`, in
// `crates/roost-sandbox/src/tasks/body.js`.

import { host } from "../host.js";
import { cancel, completion } from "./operations.js";

type BodyInit = string | URLSearchParams | ArrayBuffer | ArrayBufferView | null | undefined;

/** A copy of the body's bytes, and the content type that it implies. */
function encode(body: BodyInit): [Uint8Array, string?] {
  if (body === null || body === undefined) return [new Uint8Array()];
  if (typeof body === "string") return [new TextEncoder().encode(body), "text/plain;charset=UTF-8"];
  if (body instanceof URLSearchParams) {
    return [encode(body.toString())[0], "application/x-www-form-urlencoded;charset=UTF-8"];
  }
  if (body instanceof ArrayBuffer) return [new Uint8Array(body).slice()];
  if (!ArrayBuffer.isView(body)) throw new TypeError("a body is text, bytes or URLSearchParams");
  return [new Uint8Array(body.buffer, body.byteOffset, body.byteLength).slice()];
}

const content = Symbol();

class Body {
  readonly headers: Headers;
  readonly [content]: Uint8Array;

  constructor(body: BodyInit, headers: HeadersInit | undefined) {
    const [bytes, type] = encode(body);
    this[content] = bytes;
    this.headers = new Headers(headers);
    if (type && !this.headers.has("content-type")) this.headers.set("content-type", type);
  }

  async bytes(): Promise<Uint8Array> {
    return this[content].slice();
  }

  async arrayBuffer(): Promise<ArrayBuffer> {
    return this[content].slice().buffer;
  }

  async text(): Promise<string> {
    return new TextDecoder().decode(this[content]);
  }

  async json(): Promise<unknown> {
    return JSON.parse(await this.text());
  }
}

interface RequestInit {
  method?: string;
  headers?: HeadersInit;
  body?: BodyInit;
  signal?: AbortSignal | null;
  redirect?: RequestRedirect;
  integrity?: string;
}

export class Request extends Body {
  readonly url: string;
  readonly method: string;
  readonly signal: AbortSignal;
  readonly redirect: RequestRedirect;

  constructor(input: string | URL | Request, init: RequestInit = {}) {
    const base = input instanceof Request ? input : undefined;
    super(init.body ?? base?.[content], init.headers ?? base?.headers);
    this.url = base?.url ?? new URL(String(input)).href;
    this.method = (init.method ?? base?.method ?? "GET").toUpperCase();
    this.signal = init.signal ?? base?.signal ?? new AbortController().signal;
    this.redirect = init.redirect ?? base?.redirect ?? "manual";
    if (init.integrity) throw new TypeError("`integrity` is not supported");
  }

  clone(): Request {
    return new Request(this);
  }
}

interface ResponseInit {
  status?: number;
  statusText?: string;
  headers?: HeadersInit;
}

export class Response extends Body {
  readonly status: number;
  readonly statusText: string;
  readonly url: string = "";

  constructor(body?: BodyInit, init: ResponseInit = {}) {
    super(body, init.headers);
    this.status = init.status ?? 200;
    this.statusText = init.statusText ?? "";
    if (!(this.status >= 200 && this.status < 600)) throw new RangeError("a status is 200 to 599");
  }

  static json(value: unknown, init: ResponseInit = {}): Response {
    const headers = new Headers(init.headers);
    if (!headers.has("content-type")) headers.set("content-type", "application/json");
    return new Response(JSON.stringify(value), { ...init, headers });
  }

  static redirect(url: string | URL, status = 302): Response {
    return new Response(null, { status, headers: { location: String(url) } });
  }

  get ok(): boolean {
    return this.status < 300;
  }

  clone(): Response {
    return Object.assign(new Response(this[content], this), { url: this.url });
  }
}

const REDIRECTS = [301, 302, 303, 307, 308];

type Fetched = [error: string | undefined, head: ResponseInit, body: Uint8Array];

export function fetch(input: string | URL | Request, init?: RequestInit): Promise<Response> {
  return new Promise((resolve, reject) => {
    const request = new Request(input, init);
    const { method, url, headers, signal } = request;
    signal.throwIfAborted();
    const operation = host.fetch({ method, url, headers: [...headers] }, request[content]);
    signal.addEventListener("abort", () => {
      cancel(operation);
      reject(signal.reason);
    });
    const respond = ([error, head, body]: Fetched) => {
      if (error !== undefined) throw new TypeError(`fetch failed: ${error}`);
      const response = Object.assign(new Response(body, head), { url });
      if (request.redirect !== "manual" && REDIRECTS.includes(response.status)) {
        throw new TypeError('fetch got a redirect, and follows none: use `redirect: "manual"`');
      }
      return response;
    };
    completion<Fetched>(operation).then(respond).then(resolve, reject);
  });
}
