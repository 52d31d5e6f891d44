// A rival to the WebSocket: one HTTP/2 session. Run with `node --conditions=rival-http2`.

import { type ClientHttp2Session, connect } from "node:http2";
import { RoostError } from "../src/answer.js";
import type { Exchange, Failure, Request, Success } from "../src/request.js";

export function callSockets() {
  let session: ClientHttp2Session | undefined;
  return {
    send(gateway: string, token: string | undefined, request: Request): Exchange {
      if (session === undefined) {
        session = connect(gateway, { settings: { initialWindowSize: 2 << 20 } });
        session.once("connect", () => session?.setLocalWindowSize(1 << 30)).unref();
      }
      const { method, path, headers = {}, body } = request.overHttp();
      if (token !== undefined) headers.authorization = `Bearer ${token}`;
      const head = { ...headers, ":method": method, ":path": path };
      const stream = session.request(head, { endStream: body === undefined });
      if (body !== undefined) stream.end(body);
      const reply = new Promise<Success | Failure>((resolve, reject) => {
        stream.on("error", reject).on("response", (head) => {
          const chunks: Buffer[] = [];
          stream.on("data", (chunk: Buffer) => chunks.push(chunk));
          stream.on("end", () => {
            const body = JSON.parse(Buffer.concat(chunks).toString());
            if (head[":status"] === 200) resolve({ body, owner: head["roost-owner"] as string });
            else resolve({ error: new RoostError(body), retryAfterMs: 1000 });
          });
        });
      });
      return { reply, cancel: () => stream.destroy(new Error("given up")) };
    },
  };
}
