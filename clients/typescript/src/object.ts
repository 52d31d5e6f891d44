// One object's methods, typed by the description that `roost-types` generates.

import { type Answer, RoostError } from "./answer.js";
import type { Gateways, HttpRequest } from "./gateways.js";
import type { Session } from "./session.js";
import type { Watches } from "./watches.js";

/** Proxies often refuse a URL of over 8 KiB. */
const MAX_URL_ARGUMENTS_BYTES = 6 << 10;

export interface Method {
  args: object;
  result: unknown;
  refusal: string;
  readOnly: boolean;
}

export type Methods<Class> = Record<keyof Class, Method>;

type ReadOnlyName<Class extends Methods<Class>> = {
  [Name in keyof Class & string]: true extends Class[Name]["readOnly"] ? Name : never;
}[keyof Class & string];

/** The arguments may be left out if none is required. */
type Rest<M extends Method, Options> =
  Record<string, never> extends M["args"]
    ? [args?: M["args"], options?: Options]
    : [args: M["args"], options?: Options];

/** A result, or one of the method's own refusals. */
export type Attempt<M extends Method> =
  ({ ok: true } & Answer<M["result"]>) | { ok: false; code: M["refusal"]; detail: string };

export interface WriteOptions {
  /** Your own idempotency key, for a write that must apply once even if this program restarts. */
  key?: string;
  /** Where the object is born, if this write creates it. The default is the gateway's site. */
  birthSite?: string;
  signal?: AbortSignal;
}

export interface ReadOptions {
  /** Lets a nearby copy answer: up to two seconds stale, but never behind what this client saw. */
  snapshot?: boolean;
  signal?: AbortSignal;
}

export interface Connection {
  gateways: Gateways;
  session: Session;
  watches: Watches;
}

export class ObjectHandle<Class extends Methods<Class>> {
  readonly #connection: Connection;
  readonly #className: string;
  readonly #path: string;
  readonly id: string;

  constructor(connection: Connection, className: string, id: string) {
    this.#connection = connection;
    this.#className = className;
    this.#path = `/v1/objects/${segment(className)}/${segment(id)}`;
    this.id = id;
  }

  /** Calls any method. However often it has to be sent, it applies once. A refusal throws. */
  call<Name extends keyof Class & string>(
    method: Name,
    ...[args, options]: Rest<Class[Name], WriteOptions>
  ): Promise<Answer<Class[Name]["result"]>> {
    return this.#write(this.#post(method, args), options ?? {});
  }

  /** Like `call`, but a refusal is returned, with its code typed. */
  async attempt<Name extends keyof Class & string>(
    method: Name,
    ...rest: Rest<Class[Name], WriteOptions>
  ): Promise<Attempt<Class[Name]>> {
    try {
      return { ok: true, ...(await this.call(method, ...rest)) };
    } catch (error) {
      if (!(error instanceof RoostError && error.refused)) throw error;
      return { ok: false, code: error.code, detail: error.detail };
    }
  }

  /** Calls a read-only method. It sees every finished write, unless `snapshot` is set. */
  read<Name extends ReadOnlyName<Class>>(
    method: Name,
    ...[args, options]: Rest<Class[Name], ReadOptions>
  ): Promise<Answer<Class[Name]["result"]>> {
    return this.#read(this.#get(method, args), options ?? {});
  }

  /**
   * Yields a read-only method's answer now and after changes, until the loop ends or `signal`
   * aborts. It outlasts lost connections, and throws only errors that no retry would mend.
   */
  async *watch<Name extends ReadOnlyName<Class>>(
    method: Name,
    ...[args, options]: Rest<Class[Name], { signal?: AbortSignal }>
  ): AsyncGenerator<Answer<Class[Name]["result"]>, void> {
    const signal = options?.signal;
    const query = { class: this.#className, object: this.id, method, args: args ?? {} };
    const read = () => this.#read(this.#get(method, args), { snapshot: true, signal });
    try {
      for await (const answer of this.#connection.watches.watch(query, read, signal)) {
        this.#saw(answer);
        yield answer;
      }
    } catch (error) {
      if (error instanceof RoostError) this.#saw(error);
      throw error;
    }
  }

  async delete(options: WriteOptions = {}): Promise<void> {
    await this.#write({ method: "DELETE", path: this.#path }, options);
  }

  #post(method: string, args: object | undefined): HttpRequest & { body: string } {
    const path = `${this.#path}/${segment(method)}`;
    return { method: "POST", path, body: JSON.stringify(args ?? {}) };
  }

  /** A read is repeated with no key, so it goes by a verb under which a node runs no write. */
  #get(method: string, args: object | undefined): HttpRequest {
    const { path, body } = this.#post(method, args);
    const escaped = encodeURIComponent(body);
    if (escaped.length > MAX_URL_ARGUMENTS_BYTES) return { method: "QUERY", path, body };
    return { method: "GET", path: `${path}?roost-args=${escaped}` };
  }

  #write(request: HttpRequest, { key, birthSite, signal }: WriteOptions): Promise<Answer> {
    const send = (headers: Record<string, string>) => {
      if (birthSite !== undefined) headers["roost-birth-site"] = birthSite;
      return this.#send({ ...request, headers, signal });
    };
    if (key === undefined) return this.#connection.session.withKey(send);
    return send({ "idempotency-key": key });
  }

  #read(request: HttpRequest, { snapshot, signal }: ReadOptions): Promise<Answer> {
    const floor = snapshot ? this.#connection.session.floor(this.#path) : undefined;
    if (floor === undefined) return this.#send({ ...request, signal });
    const headers = { "roost-read": "snapshot", "roost-min-version": String(floor) };
    return this.#send({ ...request, headers, signal });
  }

  async #send(request: HttpRequest): Promise<Answer> {
    try {
      const { body, headers } = await this.#connection.gateways.send<Answer>(request);
      this.#saw(body);
      return { ...body, owner: headers.get("roost-owner") ?? undefined };
    } catch (error) {
      if (error instanceof RoostError) this.#saw(error);
      throw error;
    }
  }

  /** A refusal shows the object at a version too, and later reads must not fall behind it. */
  #saw({ version }: Answer | RoostError): void {
    if (version !== undefined) this.#connection.session.saw(this.#path, version);
  }
}

function segment(text: string): string {
  // URLs drop these even when they are escaped, which would address something else.
  if (/^\.{0,2}$/.test(text)) throw new TypeError(`"${text}" cannot be used in a URL's path`);
  return encodeURIComponent(text);
}
