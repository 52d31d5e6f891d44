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

  /** Of each order: the shop, and when its books last changed. */
  readonly #entries = new Map<string, { shop: string; changedAt: number }>();

  readonly #server = createServer((request, response) => {
    const { searchParams } = new URL(request.url ?? "", "http://bank");
    if (request.headers.authorization !== `Bearer ${this.key}`) response.writeHead(401).end();
    else if (request.method === "GET") response.end(JSON.stringify(this.#list(searchParams)));
    else {
      this.#book(request).then(
        (status) => response.writeHead(status).end(),
        () => response.destroy(),
      );
    }
  });

  /** Gives its URL. */
  async open(): Promise<string> {
    await once(this.#server.listen(0, "127.0.0.1"), "listening");
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  close(): void {
    this.#server.close().closeAllConnections();
  }

  /** A page is named by its first entry's position, which later charges and refunds do not change. */
  #list(query: URLSearchParams) {
    const number = (name: string) => Number(query.get(name));
    const end = number("page") + number("limit");
    const charges = [...this.#entries]
      .slice(number("page"), end)
      .filter(([, it]) => it.shop === query.get("shop") && it.changedAt >= number("since"))
      .map(([order]) => ({ order, cents: this.charges.get(order) }));
    return { charges, next: end < this.#entries.size ? `${end}` : undefined };
  }

  async #book(request: IncomingMessage): Promise<number> {
    const { shop, order, card, cents } = (await json(request)) as Charge;
    const isRefund = request.url === "/refunds";
    if (isRefund) this.charges.set(order, 0);
    else if (!this.charges.has(order)) this.charges.set(order, card === "declined" ? 0 : cents);
    this.#entries.set(order, { shop, ...this.#entries.get(order), changedAt: Date.now() });
    const status = isRefund || this.charges.get(order) ? 200 : 402;
    await this.beforeAnswer(order);
    return status;
  }
}

interface Charge {
  shop: string;
  order: string;
  card: string;
  cents: number;
}
