// A mock bank, which keeps its books in memory. It takes any card but `declined`.

import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type IncomingMessage } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";

export class Bank {
  readonly key = randomUUID();
  /** The cents that it holds for each order. Zero is final: the order was declined or refunded. */
  readonly charges = new Map<string, number>();
  /** Runs once a request is in the books. A test can delay the answer here, or throw to lose it. */
  beforeAnswer: (order: string) => unknown = () => {};

  readonly #server = createServer((request, response) => {
    this.#statusOf(request).then(
      (status) => response.writeHead(status).end(),
      () => response.destroy(),
    );
  });

  /** Gives its URL. */
  async open(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  close(): void {
    this.#server.close().closeAllConnections();
  }

  async #statusOf(request: IncomingMessage): Promise<number> {
    if (request.headers.authorization !== `Bearer ${this.key}`) return 401;
    const { order, card, cents } = (await json(request)) as Charge;
    const isRefund = request.url === "/refunds";
    if (isRefund) this.charges.set(order, 0);
    else if (!this.charges.has(order)) this.charges.set(order, card === "declined" ? 0 : cents);
    const status = isRefund || this.charges.get(order) ? 200 : 402;
    await this.beforeAnswer(order);
    return status;
  }
}

interface Charge {
  order: string;
  card: string;
  cents: number;
}
