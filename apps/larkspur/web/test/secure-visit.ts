// What secure.test.ts runs in a process that trusts its cluster's authority.

import assert from "node:assert/strict";
import { sign } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { type Options, Roost } from "roost-client";
import type { Api } from "../src/api.js";

const { ROOST_URL = "", ROOST_TOKEN = "", SIGN_IN_KEY = "" } = process.env;

function signIn(user: string, seconds: number): string {
  const encode = (part: object) => Buffer.from(JSON.stringify(part)).toString("base64url");
  const exp = Math.floor(Date.now() / 1000) + seconds;
  const claims = { sub: user, exp, aud: "roost" };
  const text = `${encode({ alg: "ES256", kid: "sign-in" })}.${encode(claims)}`;
  const key = { key: SIGN_IN_KEY, dsaEncoding: "ieee-p1363" } as const;
  return `${text}.${sign("sha256", Buffer.from(text), key).toString("base64url")}`;
}

function hallWith(token?: Options["token"]) {
  return new Roost<Api>({ gateways: [ROOST_URL], token }).object("seatmap", "hall");
}

await hallWith(ROOST_TOKEN).call("create", { seats: 20 });
await assert.rejects(hallWith().read("counts"), { status: 401 });
await assert.rejects(hallWith(signIn("ann", -60)).watch("counts").next(), { status: 401 });

const ann = hallWith(signIn("ann", 600));
const hold = (buyer: string, seats: number[]) =>
  ann.call("hold", { buyer, seats, ttl_ms: 600_000 });
await assert.rejects(hold("bob", [0]), { status: 403 });
await assert.rejects(hold("ann", [...Array(11).keys()]), { code: "too_many_seats" });
await assert.rejects(ann.call("buy", { buyer: "ann", seats: [0] }), { status: 403 });

// A busy client's calls move to a socket, which must not outlive its token.
let busyToken = signIn("eve", 3);
const busy = hallWith(() => busyToken);
await assert.rejects(
  async () => {
    for (;;) await Promise.all([busy.read("counts"), setTimeout(20)]);
  },
  { status: 401, code: "token_expired" },
);
busyToken = signIn("eve", 600);
await busy.read("counts");

// The node ends a socket when its token lapses, and the watch carries on with the next token.
const FIRST_TOKEN_SECONDS = 4;
let lifetime = FIRST_TOKEN_SECONDS;
const counts = hallWith(() => signIn("bob", lifetime)).watch("counts");
assert.equal((await counts.next()).value?.result.held, 0);
const [first] = await Promise.all([counts.next(), hold("ann", [0])]);
assert.equal(first.value?.result.held, 1);
lifetime = 600;
const lateHold = setTimeout((FIRST_TOKEN_SECONDS + 1) * 1000).then(() => hold("ann", [1]));
const [second] = await Promise.all([counts.next(), lateHold]);
assert.equal(second.value?.result.held, 2);
await counts.return();
