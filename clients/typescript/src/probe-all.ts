// Finds a stand-in for a gateway that is frozen or cut off, which closes no connection.
//
// The suspect is asked directly, and then the others, a few at a time: a whole site may have gone.
// It is left only if another answers first, so a client that is itself stalled or cut off stays.

import type { LivenessProbe } from "./liveness-probe.js";

/** Each one that is asked may cost a new connection. */
const ASKED_AT_ONCE = 4;
const MAX_ASKED = 16;

/**
 * `move` is called for the first to answer, and again for each better one that answers later. So a
 * false alarm lasts no longer than the stall behind it.
 */
export async function probeAll(
  suspect: LivenessProbe,
  others: LivenessProbe[],
  move: (from: LivenessProbe, to: LivenessProbe) => void,
): Promise<void> {
  if (others.length === 0) return;
  const [order, answers] = [[suspect, ...others], suspect.answers];
  let standIn: LivenessProbe | undefined;
  const isOpen = () => standIn === undefined && suspect.answers === answers;
  const ask = async (gateway: LivenessProbe) => {
    if ((await gateway.probe()) === "absent") return;
    if (isOpen()) {
      move(suspect, gateway);
      standIn = gateway;
      suspect.dismissCalls();
    } else if (standIn && order.indexOf(gateway) < order.indexOf(standIn)) {
      move(standIn, gateway);
      standIn = gateway;
    }
  };

  const probes = [ask(suspect)];
  for (let asked = 0; asked < Math.min(others.length, MAX_ASKED); asked += ASKED_AT_ONCE) {
    await new Promise((resolve) => setTimeout(resolve, suspect.usualMs));
    if (!isOpen()) return;
    probes.push(...others.slice(asked, asked + ASKED_AT_ONCE).map(ask));
  }
  for (const probe of probes) if (isOpen()) await probe;
}
