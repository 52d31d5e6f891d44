// Ed25519 keys, in each of their formats. The engine lacks them, so each is a `CryptoKey` in form only.

import { host } from "../host.js";
import { join, view } from "./bytes.js";

export const ED25519 = "Ed25519";
const KEY_BYTES = 32;

const hex = (text: string) => Uint8Array.from(text.split(" "), (it) => Number.parseInt(it, 16));

/** What comes before the key's bytes, by RFC 8410. */
const PREFIXES = {
  raw: new Uint8Array(),
  spki: hex("30 2a 30 05 06 03 2b 65 70 03 21 00"),
  pkcs8: hex("30 2e 02 01 00 30 05 06 03 2b 65 70 04 22 04 20"),
};

/** The point of a public key, or the seed of a private one. */
export const materials = new WeakMap<CryptoKey, Uint8Array>();

function make(
  type: KeyType,
  bytes: Uint8Array,
  extractable: boolean,
  usages: KeyUsage[],
): CryptoKey {
  const only = type === "private" ? "sign" : "verify";
  if (usages.some((it) => it !== only) || (type === "private" && usages.length === 0)) {
    throw new DOMException(`a ${type} key is used to ${only}`, "SyntaxError");
  }
  if (bytes.length !== KEY_BYTES) throw unfit();
  const key = Object.create(CryptoKey.prototype, {
    type: { value: type },
    extractable: { value: extractable },
    algorithm: { value: { name: ED25519 } },
    usages: { value: Object.freeze([...new Set(usages)]) },
  });
  materials.set(key, bytes);
  return key;
}

const unfit = () => new DOMException("it is not an Ed25519 key for this use", "DataError");

function encode(bytes: Uint8Array): string {
  const text = btoa(String.fromCharCode(...bytes));
  return text.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

function decode(text = ""): Uint8Array {
  if (!/^[\w-]{43}$/.test(text)) throw unfit();
  const bytes = atob(text.replaceAll("-", "+").replaceAll("_", "/"));
  return Uint8Array.from(bytes, (it) => it.charCodeAt(0));
}

export function generate(extractable: boolean, usages: KeyUsage[]): CryptoKeyPair {
  const seed = crypto.getRandomValues(new Uint8Array(KEY_BYTES));
  const [toVerify, others] = [true, false].map((is) =>
    usages.filter((it) => (it === "verify") === is),
  );
  return {
    privateKey: make("private", seed, extractable, others ?? []),
    publicKey: make("public", host.publicEd25519(seed), true, toVerify ?? []),
  };
}

export function read(
  format: KeyFormat,
  data: BufferSource | JsonWebKey,
  extractable: boolean,
  usages: KeyUsage[],
): CryptoKey {
  if (format === "jwk") return readJwk(data as JsonWebKey, extractable, usages);
  const [prefix, bytes] = [PREFIXES[format], view(data as BufferSource)];
  if (prefix.some((byte, nth) => bytes[nth] !== byte)) throw unfit();
  const type = format === "pkcs8" ? "private" : "public";
  return make(type, bytes.slice(prefix.length), extractable, usages);
}

function readJwk(jwk: JsonWebKey, extractable: boolean, usages: KeyUsage[]): CryptoKey {
  const { kty, crv, alg = ED25519, use = "sig", key_ops = usages, ext = true, d, x } = jwk;
  const isItsKind = kty === "OKP" && crv === ED25519 && [ED25519, "EdDSA"].includes(alg);
  const isAllowed = use === "sig" && usages.every((it) => key_ops.includes(it));
  if (!isItsKind || !isAllowed || (extractable && !ext)) throw unfit();
  if (d === undefined) return make("public", decode(x), extractable, usages);
  if (encode(host.publicEd25519(decode(d))) !== x) throw unfit();
  return make("private", decode(d), extractable, usages);
}

export function publicJwk(point: Uint8Array): JsonWebKey {
  return { kty: "OKP", crv: ED25519, x: encode(point) };
}

export function write(
  format: KeyFormat,
  key: CryptoKey,
  bytes: Uint8Array,
): ArrayBuffer | JsonWebKey {
  const isPrivate = key.type === "private";
  if (!key.extractable || (format !== "jwk" && isPrivate !== (format === "pkcs8"))) {
    throw new DOMException(`this key cannot be exported as ${format}`, "InvalidAccessError");
  }
  if (format !== "jwk") return join([PREFIXES[format], bytes]).buffer;
  const jwk = publicJwk(isPrivate ? host.publicEd25519(bytes) : bytes);
  return { ...jwk, ...(isPrivate && { d: encode(bytes) }), key_ops: [...key.usages], ext: true };
}
