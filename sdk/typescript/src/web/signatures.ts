// Has the host check the usual signatures, which the engine is slow at, and adds Ed25519. All else in
// `crypto.subtle` stays the engine's.

import { host } from "../host.js";
import { view } from "./bytes.js";
import * as ed25519 from "./ed25519.js";

type Algorithm = string | { name: string; hash?: Algorithm };

const { subtle } = crypto;
const engine: SubtleCrypto = Object.create(null);
for (const name of ["generateKey", "importKey", "exportKey", "sign", "verify"] as const) {
  Reflect.set(engine, name, subtle[name].bind(subtle));
}

const nameOf = (algorithm?: Algorithm) =>
  typeof algorithm === "string" ? algorithm : algorithm?.name;
const is = (algorithm: Algorithm, name: string) =>
  nameOf(algorithm)?.toLowerCase() === name.toLowerCase();

/** The host needs a public key's numbers, so one that hides them has a twin that does not. */
const twins = new WeakMap<CryptoKey, CryptoKey>();

function materialFor(usage: KeyUsage, key: CryptoKey): Uint8Array {
  const material = ed25519.materials.get(key);
  if (material && key.usages.includes(usage)) return material;
  throw new DOMException(`this key cannot ${usage} with Ed25519`, "InvalidAccessError");
}

/** The host's name for the scheme, and the key. Undefined leaves the check, or its refusal, to the engine. */
async function schemeOf(
  algorithm: Algorithm,
  key: CryptoKey,
): Promise<[string, JsonWebKey] | undefined> {
  if (is(algorithm, ed25519.ED25519)) {
    return [ed25519.ED25519, ed25519.publicJwk(materialFor("verify", key))];
  }
  const open = twins.get(key) ?? key;
  const isFit = open?.type === "public" && open.extractable && open.usages.includes("verify");
  if (!isFit || !is(algorithm, key.algorithm.name)) return undefined;
  const { name } = key.algorithm;
  const hash = Reflect.get(name === "ECDSA" ? Object(algorithm) : key.algorithm, "hash");
  return [`${name} ${nameOf(hash)}`, await engine.exportKey("jwk", open)];
}

const methods = {
  async generateKey(algorithm: Algorithm, extractable: boolean, usages: KeyUsage[]) {
    if (is(algorithm, ed25519.ED25519)) return ed25519.generate(extractable, usages);
    return engine.generateKey(algorithm, extractable, usages);
  },

  async importKey(
    format: KeyFormat,
    data: BufferSource,
    algorithm: Algorithm,
    extractable: boolean,
    usages: KeyUsage[],
  ) {
    if (is(algorithm, ed25519.ED25519)) return ed25519.read(format, data, extractable, usages);
    const read = (from: unknown, isOpen: boolean) =>
      engine.importKey(format as "raw", from as BufferSource, algorithm, isOpen, usages);
    // The caller may change its data as soon as this has returned.
    const copy = format === "jwk" ? { ...data, ext: true } : view(data).slice();
    const key = await read(data, extractable);
    if (key.type === "public" && !extractable) twins.set(key, await read(copy, true));
    return key;
  },

  async exportKey(format: KeyFormat, key: CryptoKey) {
    const material = ed25519.materials.get(key);
    return material ? ed25519.write(format, key, material) : engine.exportKey(format, key);
  },

  async sign(algorithm: Algorithm, key: CryptoKey, data: BufferSource) {
    if (!is(algorithm, ed25519.ED25519)) return engine.sign(algorithm, key, data);
    return host.signEd25519(materialFor("sign", key), view(data)).buffer;
  },

  async verify(algorithm: Algorithm, key: CryptoKey, signature: BufferSource, data: BufferSource) {
    const [signed, bytes] = [view(signature).slice(), view(data).slice()];
    const scheme = await schemeOf(algorithm, key);
    const isValid = scheme && host.verify?.(scheme[0], JSON.stringify(scheme[1]), bytes, signed);
    return isValid ?? engine.verify(algorithm, key, signed, bytes);
  },
};

for (const [name, value] of Object.entries(methods)) {
  Object.defineProperty(SubtleCrypto.prototype, name, {
    value,
    writable: true,
    configurable: true,
  });
}
