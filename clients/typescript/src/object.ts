// One object's methods, typed by the description that `roost-types` generates.

import { type Answer, RoostError } from "./answer.js";
import { Call, deletion, type Target, targetOf, type Write } from "./call.js";
import type { Gateways } from "./gateways.js";
import type { Request } from "./request.js";
import type { Session } from "./session.js";
import type { Watches } from "./watches.js";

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
  readonly #target: Target;
  readonly id: string;

  constructor(connection: Connection, className: string, id: string) {
    this.#connection = connection;
    this.#target = targetOf(className, id);
    this.id = id;
  }

  /** Calls any method. However often it has to be sent, it applies once. A refusal throws. */
  call<Name extends keyof Class & string>(
    method: Name,
    ...[args, options]: Rest<Class[Name], WriteOptions>
  ): Promise<Answer<Class[Name]["result"]>> {
    const call = new Call(this.#target, method, args);
    return this.#write((write) => call.write(write), options ?? {});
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
    return this.#read(new Call(this.#target, method, args), options ?? {});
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
    const query = { class: this.#target.className, object: this.id, method, args: args ?? {} };
    const read = () => this.#read(new Call(this.#target, method, args), { snapshot: true, signal });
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
    await this.#write((write) => deletion(this.#target, write), options);
  }

  #write(request: (write: Write) => Request, options: WriteOptions): Promise<Answer> {
    const { key, birthSite, signal } = options;
    const send = (key: string, sequence?: number) =>
      this.#send(request({ key, sequence, birthSite }), signal);
    return key === undefined ? this.#connection.session.withKey(send) : send(key);
  }

  #read(call: Call, { snapshot, signal }: ReadOptions): Promise<Answer> {
    const floor = snapshot ? this.#connection.session.floor(this.#target.path) : undefined;
    return this.#send(call.read(floor), signal);
  }

  async #send(request: Request, signal: AbortSignal | undefined): Promise<Answer> {
    try {
      const { body, owner } = await this.#connection.gateways.send<Answer>(request, signal);
      this.#saw(body);
      return { result: body.result, version: body.version, owner };
    } catch (error) {
      if (error instanceof RoostError) this.#saw(error);
      throw error;
    }
  }

  /** A refusal shows the object at a version too, and later reads must not fall behind it. */
  #saw({ version }: Answer | RoostError): void {
    if (version !== undefined) this.#connection.session.saw(this.#target.path, version);
  }
}
