// Small helpers for the document. Text always goes in as text, never as markup.

import type { WatchStatus } from "roost-client";

export function element<Kind extends Element = HTMLElement>(id: string): Kind {
  const found = document.querySelector<Kind>(`#${id}`);
  if (found === null) throw new Error(`the page has no #${id}`);
  return found;
}

export function create(tag: string, className: string, ...content: (Node | string)[]): HTMLElement {
  const created = Object.assign(document.createElement(tag), { className });
  created.append(...content);
  return created;
}

export function say(id: string, text: string | number): void {
  element(id).textContent = String(text);
}

/** The options of a watch that shows this warning for as long as it is not current. */
export function warnBy(id: string): { onStatus: (status: WatchStatus) => void } {
  return {
    onStatus: (status) => {
      element(id).hidden = status === "current";
    },
  };
}

export function dollars(cents: number): string {
  return (cents / 100).toLocaleString("en-US", { style: "currency", currency: "USD" });
}

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** Of 96 bits. `crypto.randomUUID` needs HTTPS. */
export function randomHex(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(12));
  return Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
}
