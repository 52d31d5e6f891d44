// The buyer's way through the waiting room.

import { buyer, resultsOf, roost, sale, untilAnswered } from "./connection.js";
import { say } from "./document.js";

export async function waitForTurn(): Promise<void> {
  const room = roost.object("room", sale);
  const { result: position } = await untilAnswered(() => room.call("join", { buyer }));
  for await (const { admitted } of resultsOf((options) => room.watch("progress", {}, options))) {
    if (position < admitted) break;
    say("place", `You are number ${position - admitted + 1} in line.`);
  }
  await untilAnswered(() => room.call("enter", { buyer }));
}
