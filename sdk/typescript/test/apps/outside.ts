// Effects that use `fetch`, timeouts and real libraries, for the tests in `crates/roost-sandbox`.

import { generateKeyPair, jwtVerify, SignJWT } from "jose";
import { app, effect, t } from "roost-sdk";
import Stripe from "stripe";
import * as z from "zod";

const sleep = (milliseconds: number) => new Promise((resolve) => setTimeout(resolve, milliseconds));
const withPort = { args: { port: t.int() }, returns: t.json() };
const plain = { returns: t.json() };
let mine: number[] = []; // roost-scratch: mine

const effects = [
  effect({ name: "post", ...withPort }, async ({ port }, { key }) => {
    const request = { method: "POST", headers: { "idempotency-key": key }, body: "né" };
    const response = await fetch(`http://127.0.0.1:${port}/charges?a=b c`, request);
    if (!response.ok) throw new Error(`the bank answered ${response.status}`);
    return [response.headers.get("content-type"), await response.json()];
  }),

  effect({ name: "impatient", ...withPort }, async ({ port }) => {
    const answer = fetch(`http://127.0.0.1:${port}/`, { signal: AbortSignal.timeout(5) });
    return answer.then(String, (error) => error.name);
  }),

  effect({ name: "hasty", ...withPort }, async ({ port }) => {
    fetch(`http://127.0.0.1:${port}/statistics`).catch(() => {});
    return "paid";
  }),

  effect({ name: "abandon", ...plain }, async () => {
    const log = sleep(0).then(() => Promise.reject(new Error("the log is down")));
    return (await Promise.all([fetch("http://127.0.0.1/charges"), log])).length;
  }),

  effect({ name: "shrug", ...plain }, async () => {
    const log = sleep(0).then(() => Promise.reject(new Error("the log is down")));
    return await Promise.all([fetch("http://127.0.0.1/charges"), log]).then(
      () => "paid",
      () => "not paid",
    );
  }),

  effect({ name: "giveUp", timeoutMs: 2000, ...plain }, async () => {
    await Promise.race([fetch("http://127.0.0.1/charges"), sleep(500)]);
    return "not paid";
  }),

  effect({ name: "relay", ...plain }, async () => {
    const response = await fetch("http://127.0.0.1/");
    return [response.headers.get("content-encoding"), (await response.arrayBuffer()).byteLength];
  }),

  effect({ name: "follow", ...withPort }, async ({ port }) => {
    return (await fetch(`http://127.0.0.1:${port}/`, { redirect: "follow" })).status;
  }),

  effect({ name: "page", ...plain }, async () => {
    const response = await fetch("http://127.0.0.1/");
    return [response.headers.get("content-encoding"), await response.text()];
  }),

  effect({ name: "rejections", ...plain }, async () => {
    const late = Promise.reject(new Error("handled after a wait"));
    Promise.reject(new Error("never handled"));
    await sleep(0);
    return late.catch(() => "done");
  }),

  effect({ name: "timeouts", ...plain }, async () => {
    const order: string[] = [];
    setTimeout(() => order.push("never"), 3_600_000);
    clearTimeout(setTimeout(() => order.push("cleared"), 0));
    for (const name of ["first", "second"]) setTimeout(() => order.push(name), 1);
    queueMicrotask(() => order.push("microtask"));
    await sleep(2);
    return order;
  }),

  effect(
    { name: "remember", args: { number: t.int(), bytes: t.int() }, ...plain },
    async ({ number, bytes }) => {
      const buffer = new Uint8Array(bytes).fill(number);
      for (let step = 0; step < 3; step++) {
        mine = [...mine, buffer.at(-1) ?? -1];
        await sleep(0);
      }
      return mine;
    },
  ),

  effect({ name: "spin" }, async () => {
    await sleep(0);
    for (;;) await null;
  }),
  effect({ name: "hang" }, () => new Promise<void>(() => {})),
  effect({ name: "download", ...plain }, async () => "x".repeat(9 << 20)),
  effect({ name: "unfit", returns: t.int() }, async () => 0.5),

  effect({ name: "zod", ...plain }, async () => {
    const order = z.object({ email: z.email(), site: z.url(), seats: z.array(z.int()).max(2) });
    const checked = order.safeParse({ email: "ann", site: "https://a.test", seats: [1, 2, 3] });
    return checked.error?.issues.map((issue) => issue.path.join()) ?? null;
  }),

  effect({ name: "jose", ...plain }, async () => {
    const secret = crypto.getRandomValues(new Uint8Array(32));
    const { privateKey, publicKey } = await generateKeyPair("ES256");
    const token = (alg: string) =>
      new SignJWT({ sub: alg }).setProtectedHeader({ alg }).setExpirationTime("1h");
    const shared = await token("HS256").sign(secret);
    return [
      (await jwtVerify(shared, secret)).payload.sub,
      (await jwtVerify(await token("ES256").sign(privateKey), publicKey)).payload.sub,
      await jwtVerify(shared, new Uint8Array(32)).catch((error) => error.code),
    ];
  }),

  effect({ name: "stripe", ...withPort }, async ({ port }, { key }) => {
    const stripe = new Stripe("sk_test_mock", { host: "127.0.0.1", port, protocol: "http" });
    const intent = await stripe.paymentIntents.create(
      { amount: 900, currency: "usd" },
      { idempotencyKey: key },
    );
    const hook = { payload: JSON.stringify({ id: "evt_1" }), secret: "whsec_mock" };
    const signature = await stripe.webhooks.generateTestHeaderStringAsync(hook);
    const event = await stripe.webhooks.constructEventAsync(hook.payload, signature, hook.secret);
    return [intent.id, event.id];
  }),
];

export default app({ classes: {}, effects, hosts: ["127.0.0.1"] });
