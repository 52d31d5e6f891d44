// Signatures pass between Node.js and the sandbox, through jose and through `crypto.subtle`.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as jose from "jose";
import { inSandbox } from "./support.js";

const JOSE = 'import * as jose from "jose";';

for (const alg of ["ES256", "ES384", "ES512", "EdDSA", "Ed25519", "RS256", "RS512", "PS256"]) {
  test(`jose checks and makes a token with ${alg}, and refuses a changed one`, async () => {
    const pair = await jose.generateKeyPair(alg, { extractable: true });
    const sign = (sub: string) =>
      new jose.SignJWT({ sub }).setProtectedHeader({ alg }).sign(pair.privateKey);
    const [token, other] = await Promise.all([sign("ada"), sign("eve")]);
    const given = {
      alg,
      tokens: [token, other.replace(/[^.]*$/, token.split(".")[2] ?? ""), token.slice(0, -4)],
      jwk: await jose.exportJWK(pair.publicKey),
      spki: await jose.exportSPKI(pair.publicKey),
      pkcs8: await jose.exportPKCS8(pair.privateKey),
    };
    const run = async ({ alg, tokens, jwk, spki, pkcs8 }: typeof given) => {
      const hidden = await jose.importSPKI(spki, alg, { extractable: false });
      const signer = new jose.SignJWT({ sub: "shop" }).setProtectedHeader({ alg });
      const seen = [await signer.sign(await jose.importPKCS8(pkcs8, alg))];
      for (const key of [jose.createLocalJWKSet({ keys: [jwk] }), async () => hidden]) {
        for (const token of tokens) {
          await new Promise((resolve) => setTimeout(resolve));
          const checked = jose.jwtVerify(token, key).then((it) => it.payload.sub);
          seen.push(await checked.catch((error) => error.code));
        }
      }
      return seen;
    };
    const [made = "", ...verdicts] = (await inSandbox(run, given, JOSE)) as string[];
    const refused = "ERR_JWS_SIGNATURE_VERIFICATION_FAILED";
    assert.deepEqual(verdicts, ["ada", refused, refused, "ada", refused, refused]);
    assert.equal((await jose.jwtVerify(made, pair.publicKey)).payload.sub, "shop");
  });
}

test("Ed25519 keys are read, written and refused as in Node.js", async () => {
  const pair = await jose.generateKeyPair("Ed25519", { extractable: true });
  const run = async (jwk: JsonWebKey) => {
    const [{ subtle }, name, data] = [crypto, "Ed25519", new Uint8Array([1, 2])];
    const secret = await subtle.importKey("jwk", jwk, name, true, ["sign"]);
    const open = await subtle.importKey("jwk", { ...jwk, d: undefined }, name, true, ["verify"]);
    const fresh = (await subtle.generateKey(name, false, ["sign", "verify"])) as CryptoKeyPair;
    const signed = await subtle.sign(name, fresh.privateKey, data);
    const steps = [
      subtle.sign(name, secret, data),
      subtle.exportKey("pkcs8", secret),
      subtle.exportKey("spki", open),
      subtle.exportKey("raw", open),
      subtle.exportKey("jwk", secret).then(({ d, x, crv }) => [d, x, crv]),
      subtle.verify(name, fresh.publicKey, signed, data),
      subtle.verify(name, open, signed, data),
      subtle.exportKey("jwk", fresh.privateKey),
      subtle.exportKey("raw", secret),
      subtle.sign(name, open, data),
      subtle.verify({ name: "ECDSA", hash: "SHA-256" }, open, signed, data),
      subtle.importKey("raw", data, name, true, ["verify"]),
      subtle.importKey("jwk", jwk, name, true, ["verify"]),
    ];
    const show = (it: unknown) => (it instanceof ArrayBuffer ? [...new Uint8Array(it)] : it);
    return Promise.all(steps.map((step) => step.then(show, () => "refused")));
  };
  const jwk = await jose.exportJWK(pair.privateKey);
  assert.deepEqual(await inSandbox(run, jwk), await run(jwk));
});
