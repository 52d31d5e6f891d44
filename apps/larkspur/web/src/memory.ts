// The order that a buyer has asked for at one sale. It is all that the browser remembers, since the
// cluster may not have heard of it yet. It outlasts the tab, and the buyer's tabs share it.
//
// A browser keeps storage apart by origin, and each site is another origin. So when the buyer changes
// site, the order travels in the address's fragment, which no server sees.

export interface Order {
  id: string;
  seats: number[];
  /** When each seat's hold was to end, which tells it from a later hold of that seat. */
  heldUntil?: number[];
}

export class Memory {
  readonly #key: string;

  constructor(sale: string, buyer: string) {
    this.#key = JSON.stringify(["order", sale, buyer]);
    const carried = readFragment(location.hash);
    if (carried) this.order = carried;
    // A reload must not bring it back once it is out of date.
    history.replaceState(null, "", location.pathname + location.search);
  }

  /** From before it is sent until its end has been shown. */
  get order(): Order | null {
    return JSON.parse(localStorage.getItem(this.#key) ?? "null");
  }

  set order(order: Order | null) {
    localStorage.setItem(this.#key, JSON.stringify(order));
  }

  /** Another tab may have begun a later order by now. */
  forget(order: Order): void {
    if (this.order?.id === order.id) this.order = null;
  }

  /** Returns a fragment. */
  takeAlong(): string {
    const { order } = this;
    this.order = null;
    return order ? `#${encodeURIComponent(JSON.stringify({ order }))}` : "";
  }
}

function readFragment(fragment: string): Order | undefined {
  try {
    const { order }: { order: Order } = JSON.parse(decodeURIComponent(fragment.slice(1)));
    const isSound = typeof order.id === "string" && order.seats.every(Number.isSafeInteger);
    return isSound ? order : undefined;
  } catch {
    return undefined;
  }
}
