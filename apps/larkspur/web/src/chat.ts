// The sale's chat.

import { RoostError } from "roost-client";
import { shortName } from "./buyer.js";
import { create, element, randomHex, warnBy } from "./page.js";
import { timed, type Visit } from "./visit.js";

const SHOWN_POSTS = 50;

/**
 * Shows the line until it is posted or discarded. It waits for the `earlier` lines, so that they
 * keep their order. Each try has the same key, so it is posted once.
 */
async function send({ roost, sale, buyer }: Visit, text: string, earlier: Promise<void>) {
  const [key, sending] = [randomHex(), create("i", "", "Sending…")];
  const line = element("unsent").appendChild(create("li", "", text, sending));
  const askToTryAgain = () =>
    new Promise<boolean>((answer) => {
      const choice = (label: string, isYes: boolean) =>
        Object.assign(create("button", "", label), { onclick: () => answer(isYes) });
      const doubt = create("i", "stale", "This may not have been sent.");
      line.replaceChildren(text, doubt, choice("Try again", true), " ", choice("Discard", false));
    });
  const post = () => timed(roost.object("chat", sale).call("post", { user: buyer, text }, { key }));
  await earlier;
  while (await post().then(() => false, askToTryAgain)) line.replaceChildren(text, sending);
  line.remove();
}

/** The list is laid out from the bottom, which keeps it at the newest post unless it is scrolled. */
function show(post: HTMLElement): void {
  const list = element("posts");
  const { scrollTop, scrollHeight } = list;
  list.prepend(post);
  if (scrollTop < -1) list.scrollTop = scrollTop - (list.scrollHeight - scrollHeight);
  else while (list.children.length > SHOWN_POSTS) list.lastElementChild?.remove();
}

export async function joinChat(visit: Visit): Promise<never> {
  const { roost, sale, buyer } = visit;
  const chat = roost.object("chat", sale);
  const input = element<HTMLInputElement>("text");
  let sent = Promise.resolve();
  element("compose").onsubmit = (event) => {
    event.preventDefault();
    if (input.value.trim() !== "") sent = send(visit, input.value, sent);
    input.value = "";
  };
  element<HTMLButtonElement>("send").disabled = false;
  for (;;) {
    try {
      const posts = chat.follow("posts", { from: -SHOWN_POSTS }, warnBy("stale-chat"));
      for await (const { value } of posts) {
        const name = create("b", "", shortName(value.user));
        show(create("li", value.user === buyer ? "own" : "", name, value.text));
      }
    } catch (error) {
      if (!(error instanceof RoostError && error.code === "list_replaced")) throw error;
    }
    element("posts").replaceChildren();
  }
}
