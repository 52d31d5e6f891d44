// A node of release 0.3 has no `view`. While one may own the hall, the page puts a buyer's view together
// from the chart and from each seat that is not free.

import type { Answer } from "roost-client";
import type { BuyersView, OwnSeat } from "./api.js";
import type { Visit } from "./visit.js";

/** That release says neither when a hold ends nor which order has locked it. */
export async function assembleView(
  { roost, sale, buyer }: Visit,
  chart: Answer<string>,
): Promise<Answer<BuyersView>> {
  const hall = roost.object("seatmap", sale);
  const ifOwn = async (letter: string, seat: number): Promise<OwnSeat[]> => {
    if (letter === ".") return [];
    const { result } = await hall.read("seat", { seat });
    if (result.buyer !== buyer) return [];
    return [
      result.state === "sold" ? { seat, state: "sold" } : { seat, state: "held", until: Infinity },
    ];
  };
  const own = await Promise.all([...chart.result].map(ifOwn));
  return { ...chart, result: { chart: chart.result, own: own.flat() } };
}
