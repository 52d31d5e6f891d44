// The functions that the sandbox gives a bundle. A field, a method or an effect is named by its place
// in the app's description. A call that breaks a rule ends the run, and cannot be caught.

export type Caller =
  | { kind: "server" | "user"; name: string }
  | { kind: "object"; class: string; id: string }
  | { kind: "itself" };

/**
 * What a user's token says, but for `sub`, `aud`, `exp`, `nbf`, `iat`, and Roost's own `role` and `tenant`.
 * An integer that a number cannot hold is a string.
 */
export type Claims = { readonly [name: string]: unknown };

/** Each claim must equal this, or be a list that has it. A list or an object asks for each of its parts. */
export type RequiredClaims = { readonly [name: string]: RequiredClaim };
type RequiredClaim = string | number | boolean | readonly RequiredClaim[] | RequiredClaims;

/** What a writing method can ask about its turn. */
export interface TurnFacts {
  readonly id: string;
  readonly tenant: string;
  readonly caller: Caller;
  /** Those of the calling user. Any other caller has none, and neither has a callback. */
  readonly claims: Claims;
  /** The object's version before this turn. No two writes to one id see the same. */
  readonly version: number;
  /** With the id, it names this write and no other, in any tenant or cluster. */
  readonly uniqueName: string;
  /** Names the object's last few lives, oldest first. Each restore from a backup begins one. */
  readonly lives: string[];
  /** Names the export that this id was last imported from. */
  readonly restoredFrom: string | null;
}

/** What a route can ask about its request. */
export interface RequestParts {
  method: string;
  url: string;
  headers: [string, string][];
  bytes: Uint8Array<ArrayBuffer>;
  params: Record<string, string>;
  caller: Caller | null;
  claims: Claims;
  site: string;
  clientAddress: string;
}

type FormPart = [
  name: string | undefined,
  file: string | undefined,
  type: string | undefined,
  bytes: Uint8Array,
];

/** Names something that the host is doing for an effect or a route. */
export type Operation = number;

interface Host {
  get<V>(field: number, key?: unknown): V;
  has(field: number, key: unknown): boolean;
  set(field: number, key: unknown, value: unknown): void;
  remove(field: number, key?: unknown): void;
  push(field: number, item: unknown): number;
  length(field: number): number;
  page<P>(field: number, from: number | null): P;
  scan(field: number, start: unknown, skipsStart: boolean, end: unknown, hasEnd: boolean): number;
  next<K, V>(scan: number, isReversed: boolean): [K, V] | undefined;

  fact<Name extends keyof TurnFacts>(name: Name): TurnFacts[Name];
  setTimer(name: string, at: number, method: number, args: unknown): void;
  cancelTimer(name: string): void;
  send(method: number, id: string, args: unknown, callback?: number, context?: unknown): void;
  run(effect: number, args: unknown, callback?: number, context?: unknown): void;
  broadcast(topic: number, event: unknown): void;
  postpone(): void;
  deleteObject(): void;

  sleep(milliseconds: number): Operation;
  fetch(head: unknown, body: Uint8Array): Operation;
  call(method: number, id: string, args: unknown, options: unknown, eachTime: unknown): Operation;
  cancel(operation: Operation): void;
  request<Name extends keyof RequestParts>(name: Name): RequestParts[Name];
  mintId(): string;
  secret(name: string): string;

  random(): number;
  privateFields(holder: object): [name: string, value: unknown][];
  log(level: string, text: string): void;

  // A node of release 0.4.0 lacks these.
  verify?(
    scheme: string,
    jwk: string,
    data: Uint8Array,
    signature: Uint8Array,
  ): boolean | undefined;
  signEd25519(seed: Uint8Array, data: Uint8Array): Uint8Array<ArrayBuffer>;
  publicEd25519(seed: Uint8Array): Uint8Array;
  zone(name: string, time: number): [name: string, seconds: number, short: string] | undefined;
  multipart(type: string, body: Uint8Array): FormPart[] | string;
}

/** Undefined outside the sandbox, where an app can be imported but not run. */
export const host: Host = Reflect.get(globalThis, "__roost");

/** The place of a part that no app has listed. The host refuses it. */
export const UNLISTED = -1;
