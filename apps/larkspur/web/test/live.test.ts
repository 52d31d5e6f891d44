// The client follows, listens and attends, against Larkspur's chat on a real cluster.

import assert from "node:assert/strict";
import { Roost } from "roost-client";
import { cluster, through, urlOf } from "./cluster.js";
import { test } from "./limited-test.js";

async function post(id: string, texts: string[]): Promise<void> {
  const chat = through(0).object("chat", id);
  await Promise.all(texts.map((text) => chat.call("post", { user: "ann", text })));
}

async function untilPresent(id: string, count: number): Promise<void> {
  const counts = through(0).object("chat", id).watch("present");
  for await (const { result } of counts) if (result === count) return;
}

test("a follower starts from the end, and is told if its list is replaced", async () => {
  for (const length of [0, 5, 100]) {
    const chat = through(1).object("chat", `replaced-${length}`);
    for (const text of "abc") await chat.call("post", { user: "ann", text });
    const posts = chat.follow("posts", { from: -1 });
    const last = { position: 2, value: { user: "ann", text: "c" } };
    assert.deepEqual((await posts.next()).value, last);
    await chat.delete();
    await post(chat.id, Array(length).fill("other"));
    await assert.rejects(posts.next(), { code: "list_replaced" });
  }
});

test("a wrong method or argument is an error, and an abort ends each quietly", async () => {
  const untyped = new Roost({ gateways: [urlOf(0)] }).object("chat", "wrong");
  await assert.rejects(untyped.attend("post", { user: "a", text: "" }), { code: "not_read_only" });
  await assert.rejects(untyped.attend("join", {}), { code: "bad_arguments" });
  await assert.rejects(untyped.listen("nothing"), { code: "no_such_method" });
  await assert.rejects(untyped.listen("present"), /is no topic/);
  await assert.rejects(untyped.follow("present").next(), /must return the list's page/);
  const stop = new AbortController();
  const { signal } = stop;
  const waits = [
    await untyped.listen("typing", { signal }),
    untyped.follow("posts", {}, { signal }),
  ];
  const ends = waits.map(async (it) => assert.equal((await it.next()).done, true));
  const { ended } = await untyped.attend("join", { user: "ann" }, { signal });
  stop.abort();
  await Promise.all([...ends, ended, untilPresent("wrong", 0)]);
});

// It kills a node, so it comes last.
test("all three go on once their gateway has died, and who cannot reconnect has left", async () => {
  const chat = through(6, 7).object("chat", "live@nyc1");
  await post(chat.id, Array(300).fill("early"));
  const posts = chat.follow("posts");
  const read = async (from: number, to: number, text: string) => {
    for (let position = from; position < to; position++) {
      assert.deepEqual((await posts.next()).value, { position, value: { user: "ann", text } });
    }
  };
  const typing = await chat.listen("typing");
  const hear = async (user: string) => {
    let isHeard = false;
    const type = async () => {
      while (!isHeard) await through(0).object("chat", chat.id).call("types", { user });
    };
    const typed = type();
    while (!isHeard) isHeard = (await typing.next()).value === user;
    await typed;
  };
  const ann = await chat.attend("join", { user: "ann" });
  const bob = await through(6).object("chat", chat.id).attend("join", { user: "bob" });
  await Promise.all([read(0, 300, "early"), hear("ann"), untilPresent(chat.id, 2)]);

  process.kill(cluster.nodes[6]?.pid as number, "SIGKILL");
  await post(chat.id, Array(100).fill("late"));
  await Promise.all([read(300, 400, "late"), hear("cy"), untilPresent(chat.id, 1)]);
  for (const visitor of [ann, bob]) visitor.leave();
  await Promise.all([posts.return(), typing.return?.(), untilPresent(chat.id, 0)]);
});
