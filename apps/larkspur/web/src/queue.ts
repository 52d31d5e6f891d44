// The waiting room.

import { element, say, warnBy } from "./page.js";
import { timed, untilOpen, type Visit } from "./visit.js";

export async function waitInQueue({ roost, sale, buyer }: Visit, onAdmitted: () => void) {
  const queue = roost.object("queue", sale);
  const { result: position } = await untilOpen(() => timed(queue.call("join", { buyer })));
  // Everyone watches the same read, so the site encodes each change once.
  for await (const { result } of queue.watch("progress", {}, warnBy("stale-queue"))) {
    const isIn = position < result.admitted;
    say(
      "place",
      isIn ? "You’re in. Pick your seats." : `Number ${position - result.admitted + 1} in line`,
    );
    say("crowd", `${result.admitted} admitted · ${result.joined - result.admitted} waiting`);
    element<HTMLProgressElement>("admitted").value = result.admitted / (position + 1);
    if (isIn) onAdmitted();
  }
}
