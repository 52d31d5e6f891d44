// Names a request in the nodes' logs.

import { optionalText } from "./inputs.js";
import type { Request } from "./request.js";

const MAX_LENGTH = 64;

/** The id often comes from a stranger's header, so a strange one is cleaned and not refused. */
export function traced(request: Request, given: string | undefined): Request {
  const trace = optionalText("trace", given)
    ?.slice(0, MAX_LENGTH)
    .replace(/[^ -~]/g, "?");
  if (!trace) return request;
  return {
    ...request,
    overHttp: (stamp) => {
      const plain = request.overHttp(stamp);
      return { ...plain, headers: { ...plain.headers, "x-request-id": trace } };
    },
    asFrame: (stamp) => request.asFrame?.(stamp)?.concat(`,"trace":${JSON.stringify(trace)}`),
  };
}
