// What a browser remembers of one buyer at one sale. It outlasts the tab, and the buyer's tabs share it.
//
// A browser keeps storage apart by origin, and each site is another origin. So when the buyer changes
// site, the memory travels in the address's fragment, which no server sees.

export interface Order {
  id: string;
  seats: number[];
}

interface Contents {
  /** Each held seat, and when its hold ends by this browser's clock. */
  holds: [number, number][];
  /** Likewise for each seat whose hold or release has been sent and not answered. */
  doubts: [number, number][];
  /** From before it is sent until its end has been shown. */
  order: Order | null;
}

export class Memory {
  readonly #keyOf: (part: keyof Contents) => string;

  constructor(sale: string, buyer: string) {
    this.#keyOf = (part) => JSON.stringify([part, sale, buyer]);
    const carried = readFragment(location.hash);
    if (carried === undefined) return;
    this.holds = carried.holds;
    this.doubts = carried.doubts;
    this.order = carried.order;
    // A reload must not bring it back once it is out of date.
    history.replaceState(null, "", location.pathname + location.search);
  }

  get holds(): Contents["holds"] {
    return this.#read("holds") ?? [];
  }

  set holds(holds: Contents["holds"]) {
    localStorage.setItem(this.#keyOf("holds"), JSON.stringify(holds));
  }

  get doubts(): Contents["doubts"] {
    return this.#read("doubts") ?? [];
  }

  set doubts(doubts: Contents["doubts"]) {
    localStorage.setItem(this.#keyOf("doubts"), JSON.stringify(doubts));
  }

  get order(): Order | null {
    return this.#read("order");
  }

  set order(order: Order | null) {
    localStorage.setItem(this.#keyOf("order"), JSON.stringify(order));
  }

  /** Another tab may have begun a later order by now. */
  forget(order: Order): void {
    if (this.order?.id === order.id) this.order = null;
  }

  /** Returns a fragment. What stays here may soon be out of date, so its holds become doubts. */
  takeAlong(): string {
    const contents: Contents = { holds: this.holds, doubts: this.doubts, order: this.order };
    this.doubts = [...contents.doubts, ...contents.holds];
    this.holds = [];
    return `#${encodeURIComponent(JSON.stringify(contents))}`;
  }

  #read<Part extends keyof Contents>(part: Part): Contents[Part] | null {
    return JSON.parse(localStorage.getItem(this.#keyOf(part)) ?? "null");
  }
}

function readFragment(fragment: string): Contents | undefined {
  try {
    const text = decodeURIComponent(fragment.slice(1));
    const { holds, doubts = [], order }: Contents = JSON.parse(text);
    const areNumbers = (list: number[]) => list.every(Number.isSafeInteger);
    const isOrder = order === null || (typeof order.id === "string" && areNumbers(order.seats));
    const isSound = isOrder && holds.every(areNumbers) && doubts.every(areNumbers);
    return isSound ? { holds, doubts, order } : undefined;
  } catch {
    return undefined;
  }
}
