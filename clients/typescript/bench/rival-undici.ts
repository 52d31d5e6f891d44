// A rival to the WebSocket: HTTP/1.1 by the layer under `fetch`. Run with
// `node --conditions=rival-undici`.

import { Pool } from "undici";
import { RoostError } from "../src/answer.js";
import type { Exchange, Failure, Request, Success } from "../src/request.js";

export function callSockets() {
  let pool: Pool | undefined;
  return {
    send(gateway: string, token: string | undefined, request: Request): Exchange {
      pool ??= new Pool(gateway);
      const { method, path, headers = {}, body } = request.overHttp();
      if (token !== undefined) headers.authorization = `Bearer ${token}`;
      let [status, abort] = [0, () => {}];
      const chunks: Buffer[] = [];
      const reply = new Promise<Success | Failure>((resolve, reject) => {
        pool?.dispatch(
          { method: method as "GET", path, headers, body },
          {
            onConnect: (given) => (abort = given),
            onHeaders: (given) => (status = given) > 0,
            onData: (chunk) => chunks.push(chunk) > 0,
            onError: reject,
            onComplete() {
              const body = JSON.parse(Buffer.concat(chunks).toString());
              if (status === 200) resolve({ body, owner: undefined });
              else resolve({ error: new RoostError(body), retryAfterMs: 1000 });
            },
          },
        );
      });
      return { reply, cancel: () => abort() };
    },
  };
}
