// The Larkspur page: one sale's seat map, queue and chat, all live.

import { joinChat } from "./chat.js";
import { say } from "./page.js";
import { waitInQueue } from "./queue.js";
import { Seating } from "./seating.js";
import { beginVisit } from "./visit.js";

addEventListener("unhandledrejection", ({ reason }) => {
  say("notice", `Something went wrong: ${reason.message}`);
});

beginVisit().then((visit) => {
  const seating = new Seating(visit);
  return Promise.all([
    seating.watch(),
    seating.resumePurchase(),
    waitInQueue(visit, () => seating.admit()),
    joinChat(visit),
  ]);
});
