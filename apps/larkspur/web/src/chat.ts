// The sale's chat.

import { create, element, warnBy } from "./page.js";
import { timed, type Visit } from "./visit.js";

export async function joinChat({ roost, sale, buyer }: Visit) {
  const chat = roost.object("chat", sale);
  const input = element<HTMLInputElement>("text");
  element("compose").onsubmit = async (event) => {
    event.preventDefault();
    const text = input.value;
    input.value = "";
    await timed(chat.call("post", { user: buyer, text }));
  };
  for await (const { result } of chat.watch("recent", { limit: 50 }, warnBy("stale-chat"))) {
    const posts = result.map(({ user, text }) =>
      create("li", user === buyer ? "own" : "", create("b", "", user), text),
    );
    // The list is laid out from the bottom, which keeps it scrolled to the newest post.
    element("posts").replaceChildren(...posts.reverse());
  }
}
