// Where the buyers of one show chat while they wait.

import { list, read, t, write } from "roost-sdk";
import { buyer } from "./types.js";

const post = { user: buyer, text: t.string({ min: 1, max: 280 }) };

export class Lounge {
  posts = list(t.object(post));

  /** Gives the post's position. */
  post = write({ args: post, returns: t.int(), allow: { user: "user" } }, (post) =>
    this.posts.push(post),
  );

  /** Oldest first. */
  recent = read({ args: { limit: t.int({ min: 1, max: 1000 }) }, allow: "users" }, ({ limit }) => [
    ...this.posts.range({ from: this.posts.length - limit }),
  ]);
}
