// The sale's chat.

import { shortName } from "./buyer.js";
import { create, element, randomHex, warnBy } from "./page.js";
import { timed, type Visit } from "./visit.js";

/** Shows the line until it is posted. Each try has the same key, so it is posted once. */
function send({ roost, sale, buyer }: Visit, text: string): void {
  const [key, line] = [randomHex(), create("li", "")];
  const attempt = async () => {
    line.replaceChildren(text, create("i", "", "Sending…"));
    try {
      await timed(roost.object("chat", sale).call("post", { user: buyer, text }, { key }));
      line.remove();
    } catch {
      const again = Object.assign(create("button", "", "Try again"), { onclick: attempt });
      line.replaceChildren(text, create("i", "stale", "This may not have been sent."), again);
    }
  };
  element("unsent").append(line);
  void attempt();
}

export async function joinChat(visit: Visit) {
  const { roost, sale, buyer } = visit;
  const chat = roost.object("chat", sale);
  const input = element<HTMLInputElement>("text");
  element("compose").onsubmit = (event) => {
    event.preventDefault();
    send(visit, input.value);
    input.value = "";
  };
  element<HTMLButtonElement>("send").disabled = false;
  for await (const { result } of chat.watch("recent", { limit: 50 }, warnBy("stale-chat"))) {
    const posts = result.map(({ user, text }) =>
      create("li", user === buyer ? "own" : "", create("b", "", shortName(user)), text),
    );
    // The list is laid out from the bottom, which keeps it scrolled to the newest post.
    element("posts").replaceChildren(...posts.reverse());
  }
}
