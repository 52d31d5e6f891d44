// Who the visitor is. A browser is one buyer, unless a tab was opened with `?buyer=NAME`.
//
// The name is in a cookie, which outlasts the tab and is the same on every port of a local cluster.

import { randomHex } from "./page.js";

const BIRDS = ["wren", "finch", "swift", "robin", "heron", "plover", "linnet", "kestrel"];
const COOKIE = "larkspur-buyer=";
const YEAR_SECONDS = 365 * 24 * 3600;

/** Takes the name out of the address, so that whoever is sent that does not become this buyer. */
export function identify(): string {
  const url = new URL(location.href);
  const [named, lasts] = [url.searchParams.get("buyer"), url.searchParams.has("lasts")];
  url.searchParams.delete("buyer");
  url.searchParams.delete("lasts");
  history.replaceState(null, "", url);
  const buyer = named || sessionStorage.getItem("buyer") || browsersBuyer() || remember(newName());
  if (lasts && !browsersBuyer()) remember(buyer);
  sessionStorage.setItem("buyer", buyer);
  return buyer;
}

/** The parameters that bring the buyer to another site. */
export function introduce(buyer: string): Record<string, string> {
  return buyer === browsersBuyer() ? { buyer, lasts: "" } : { buyer };
}

export function newName(): string {
  const pick = (count: number) => Math.floor(Math.random() * count);
  return `${BIRDS[pick(BIRDS.length)]}${100 + pick(900)}-${randomHex()}`;
}

/** Without the part that makes it unique. */
export function shortName(buyer: string): string {
  return buyer.replace(/-[0-9a-f]{24}$/, "");
}

function browsersBuyer(): string {
  const cookie = document.cookie.split("; ").find((it) => it.startsWith(COOKIE));
  return decodeURIComponent(cookie?.slice(COOKIE.length) ?? "");
}

function remember(buyer: string): string {
  // biome-ignore lint/suspicious/noDocumentCookie: the newer interface needs HTTPS.
  document.cookie = `${COOKIE}${encodeURIComponent(buyer)}; max-age=${YEAR_SECONDS}; samesite=lax`;
  return buyer;
}
