// Forms reach a Hono app, and leave the sandbox, as Node.js writes and reads them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { World } from "roost-sdk/testing";
import { entry } from "./support.js";

const APP = `
  import { Hono } from "hono";
  const hono = new Hono().onError((error, c) => c.text(error.name, 400));
  const show = async (it) => it instanceof File ? [it.name, it.type, ...(await it.bytes())] : it;
  hono.post("/read", async (c) => {
    const { seat, photo } = await c.req.parseBody({ all: true });
    return c.json({ seat, photo: await show(photo) });
  });
  hono.post("/entries", async (c) =>
    c.json(await Promise.all([...(await c.req.formData())].map(async ([name, it]) => [name, await show(it)]))));
  hono.post("/echo", async (c) => new Response(await c.req.formData()));
  const all = r.route({ method: "POST", path: "/{*rest}" }, (request) => hono.fetch(request));
  export default r.app({ classes: {}, routes: [all] });`;

function order(): FormData {
  const form = new FormData();
  for (const seat of ["A1", "한 &\r\n--"]) form.append("seat", seat);
  form.append("photo", new Blob([new Uint8Array([0, 255])], { type: "image/png" }), 'm"é.png');
  return form;
}

test("Hono reads both kinds of form, and one that is cut is an error that it can catch", async () => {
  await using world = await World.create(entry(APP));
  const read = (init: RequestInit) => world.request("/read", { method: "POST", ...init });
  const seat = order().getAll("seat") as string[];
  const photo = ['m"é.png', "image/png", 0, 255];
  assert.deepEqual(await (await read({ body: order() })).json(), { seat, photo });
  const body = new URLSearchParams(seat.map((it) => ["seat", it]));
  assert.deepEqual(await (await read({ body })).json(), { seat });

  const whole = new Response(order());
  const cut = await read({ headers: whole.headers, body: (await whole.blob()).slice(0, -20) });
  assert.deepEqual([cut.status, await cut.text()], [400, "TypeError"]);
});

test("an uploaded file keeps its bytes however its part is named", async () => {
  await using world = await World.create(entry(APP));
  const parts: [parameters: string, field: string, file: string][] = [
    ['name="photo"; filename="caf\xe9.png"', "photo", "caf\ufffd.png"],
    ['name="caf\xe9"; filename="a.png"', "caf\ufffd", "a.png"],
    ['name="photo"; filename="a\\"', "photo", "a\\"],
    ['name="photo\\"; filename="a;b=c"', "photo\\", "a;b=c"],
    ['name="new filename"; filename="a.png"', "new filename", "a.png"],
    ['filename="a\\"b.png" ; name=photo', "photo", 'a"b.png'],
    ["Name=photo; FileName=a.png", "photo", "a.png"],
    ["name=photo; filename*=UTF-8''caf%C3%A9.png", "photo", "café.png"],
  ];
  for (const [parameters, field, file] of parts) {
    const head = `--=a/b\r\nContent-Disposition: form-data; ${parameters}\r\n\r\n`;
    const body = Buffer.from(`${head}\0\xff\r\n--=a/b--\r\n`, "latin1");
    const headers = { "content-type": "multipart/form-data; boundary==a/b" };
    const read = await world.request("/entries", { method: "POST", headers, body });
    assert.deepEqual(await read.json(), [[field, [file, "text/plain", 0, 255]]], parameters);
  }
});

test("a form that the sandbox writes is the one that it read", async () => {
  await using world = await World.create(entry(APP));
  const form = await (await world.request("/echo", { method: "POST", body: order() })).formData();
  const photo = form.get("photo") as File;
  assert.deepEqual(form.getAll("seat"), order().getAll("seat"));
  assert.deepEqual([photo.name, ...new Uint8Array(await photo.arrayBuffer())], ['m"é.png', 0, 255]);
});
