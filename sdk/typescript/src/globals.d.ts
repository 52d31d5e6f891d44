// The globals of the sandbox, beyond the language's own. An app's `src/tsconfig.json` has these in place
// of a browser's and Node's, so that `tsc` refuses any other. `test/globals.test.ts` keeps them true.

import type * as logging from "../dist/src/web/console.js";
import type * as events from "../dist/src/web/events.js";
import type * as fetching from "../dist/src/web/fetch.js";
import type * as forms from "../dist/src/web/forms.js";
import type * as timers from "../dist/src/web/timers.js";

/** Names and values, in which a name may come twice. */
interface Pairs extends Iterable<[string, string]> {
  append(name: string, value: string): void;
  delete(name: string): void;
  get(name: string): string | null;
  has(name: string): boolean;
  set(name: string, value: string): void;
  forEach(visit: (value: string, name: string, all: this) => void): void;
  entries(): IterableIterator<[string, string]>;
  keys(): IterableIterator<string>;
  values(): IterableIterator<string>;
}

type Operation = (
  algorithm: AlgorithmIdentifier,
  key: CryptoKey,
  data: BufferSource,
) => Promise<ArrayBuffer>;
type KeyTerms = [algorithm: AlgorithmIdentifier, extractable: boolean, usages: KeyUsage[]];

declare global {
  var self: typeof globalThis;
  var console: typeof logging.console;
  var performance: { now(): number; readonly timeOrigin: number };
  var setTimeout: typeof timers.setTimeout;
  var clearTimeout: (timeout: number | undefined) => void;
  function queueMicrotask(task: () => void): void;
  function structuredClone<T>(value: T): T;
  function atob(base64: string): string;
  function btoa(bytes: string): string;

  interface Event extends events.Event {}
  var Event: typeof events.Event;
  interface EventTarget extends events.EventTarget {}
  var EventTarget: typeof events.EventTarget;
  interface AbortSignal extends events.AbortSignal {}
  var AbortSignal: typeof events.AbortSignal;
  interface AbortController extends events.AbortController {}
  var AbortController: typeof events.AbortController;
  class DOMException extends Error {
    constructor(message?: string, name?: string);
    readonly code: number;
  }

  type BodyInit = NonNullable<fetching.BodyInit>;
  type HeadersInit = Headers | Record<string, string> | [string, string][];
  type RequestRedirect = "error" | "follow" | "manual";
  interface RequestInit extends fetching.RequestInit {}
  interface ResponseInit extends fetching.ResponseInit {}
  interface Request extends fetching.Request {}
  var Request: typeof fetching.Request;
  interface Response extends fetching.Response {}
  var Response: typeof fetching.Response;
  var fetch: typeof fetching.fetch;
  interface Headers extends Pairs {
    getSetCookie(): string[];
  }
  var Headers: new (init?: HeadersInit) => Headers;

  interface Blob extends forms.Blob {}
  var Blob: typeof forms.Blob;
  interface File extends forms.File {}
  var File: typeof forms.File;
  interface FormData extends forms.FormData {}
  var FormData: typeof forms.FormData;

  interface URLSearchParams extends Pairs {
    readonly size: number;
    getAll(name: string): string[];
    sort(): void;
  }
  var URLSearchParams: new (
    init?: string | Record<string, string> | Iterable<string[]>,
  ) => URLSearchParams;
  class URL {
    constructor(url: string | URL, base?: string | URL);
    static canParse(url: string | URL, base?: string | URL): boolean;
    static parse(url: string | URL, base?: string | URL): URL | null;
    readonly origin: string;
    readonly searchParams: URLSearchParams;
    href: string;
    protocol: string;
    username: string;
    password: string;
    host: string;
    hostname: string;
    port: string;
    pathname: string;
    search: string;
    hash: string;
    toJSON(): string;
  }

  type BufferSource = ArrayBuffer | ArrayBufferView;
  class TextEncoder {
    encode(text?: string): Uint8Array<ArrayBuffer>;
    encodeInto(text: string, into: Uint8Array): { read: number; written: number };
  }
  class TextDecoder {
    constructor(encoding?: string, options?: { fatal?: boolean; ignoreBOM?: boolean });
    decode(bytes?: BufferSource, options?: { stream?: boolean }): string;
  }

  type AlgorithmIdentifier = string | { name: string; [parameter: string]: unknown };
  type KeyFormat = "jwk" | "pkcs8" | "raw" | "spki";
  type KeyUsage =
    | "sign"
    | "verify"
    | "encrypt"
    | "decrypt"
    | "deriveBits"
    | "deriveKey"
    | "wrapKey"
    | "unwrapKey";
  type JsonWebKey = { key_ops?: string[]; ext?: boolean } & Partial<
    Record<
      | "kty"
      | "alg"
      | "use"
      | "crv"
      | "x"
      | "y"
      | "d"
      | "n"
      | "e"
      | "k"
      | "p"
      | "q"
      | "dp"
      | "dq"
      | "qi",
      string
    >
  >;
  interface CryptoKeyPair {
    privateKey: CryptoKey;
    publicKey: CryptoKey;
  }
  abstract class CryptoKey {
    readonly type: "private" | "public" | "secret";
    readonly extractable: boolean;
    readonly algorithm: { name: string };
    readonly usages: KeyUsage[];
  }
  abstract class SubtleCrypto {
    encrypt: Operation;
    decrypt: Operation;
    sign: Operation;
    verify(
      algorithm: AlgorithmIdentifier,
      key: CryptoKey,
      signature: BufferSource,
      data: BufferSource,
    ): Promise<boolean>;
    digest(algorithm: AlgorithmIdentifier, data: BufferSource): Promise<ArrayBuffer>;
    generateKey(
      algorithm: { name: "HMAC" | `AES-${string}`; [parameter: string]: unknown },
      extractable: boolean,
      usages: KeyUsage[],
    ): Promise<CryptoKey>;
    generateKey(...terms: KeyTerms): Promise<CryptoKeyPair>;
    importKey(
      format: KeyFormat,
      data: BufferSource | JsonWebKey,
      ...terms: KeyTerms
    ): Promise<CryptoKey>;
    exportKey(format: "jwk", key: CryptoKey): Promise<JsonWebKey>;
    exportKey(format: Exclude<KeyFormat, "jwk">, key: CryptoKey): Promise<ArrayBuffer>;
    deriveBits(
      algorithm: AlgorithmIdentifier,
      key: CryptoKey,
      bits?: number | null,
    ): Promise<ArrayBuffer>;
    deriveKey(
      algorithm: AlgorithmIdentifier,
      key: CryptoKey,
      ...terms: KeyTerms
    ): Promise<CryptoKey>;
    wrapKey(
      format: KeyFormat,
      key: CryptoKey,
      wrapper: CryptoKey,
      algorithm: AlgorithmIdentifier,
    ): Promise<ArrayBuffer>;
    unwrapKey(
      format: KeyFormat,
      wrapped: BufferSource,
      wrapper: CryptoKey,
      algorithm: AlgorithmIdentifier,
      ...terms: KeyTerms
    ): Promise<CryptoKey>;
  }
  abstract class Crypto {
    readonly subtle: SubtleCrypto;
    getRandomValues<T extends ArrayBufferView>(into: T): T;
    randomUUID(): string;
  }
  var crypto: Crypto;
}
