// Who the visitor is. A browser is one buyer, unless a tab was opened with `?buyer=NAME`.
//
// The names are in cookies, which outlast the tab and are the same on every port of a local cluster. A
// tab's address and its window bear only a short name, which means nothing to another browser.

import { randomHex } from "./page.js";

const BIRDS = ["wren", "finch", "swift", "robin", "heron", "plover", "linnet", "kestrel"];
const OWN_COOKIE = "larkspur-buyer";
const ADDED_COOKIE = "larkspur-added";
/** A cookie holds 4 KiB. */
const MAX_ADDED = 50;
const YEAR_SECONDS = 365 * 24 * 3600;

/** Takes the name out of the address, so that whoever is sent that does not become this buyer. */
export function identify(): string {
  const url = new URL(location.href);
  const query = url.searchParams;
  const known = (short: string | null) => browsersBuyers().find((it) => shortName(it) === short);
  const ofTab = known(query.get("as")) || known(window.name) || sessionStorage.getItem("buyer");
  const given = query.get("buyer") || ofTab;
  const buyer = given || ownBuyer() || newName();
  if (!ownBuyer() && (!given || query.has("lasts"))) writeCookie(OWN_COOKIE, [buyer]);
  if (!browsersBuyers().includes(buyer)) {
    writeCookie(ADDED_COOKIE, [buyer, ...readCookie(ADDED_COOKIE)].slice(0, MAX_ADDED));
  }
  for (const name of ["buyer", "lasts", "as"]) query.delete(name);
  if (buyer !== ownBuyer()) query.set("as", shortName(buyer));
  history.replaceState(null, "", url);
  // The window keeps its name at another node, where the tab's storage is another.
  window.name = shortName(buyer);
  sessionStorage.setItem("buyer", buyer);
  return buyer;
}

/** The parameters that bring the buyer to another site. */
export function introduce(buyer: string): Record<string, string> {
  return buyer === ownBuyer() ? { buyer, lasts: "" } : { buyer };
}

export function newName(): string {
  const pick = (count: number) => Math.floor(Math.random() * count);
  const short = `${BIRDS[pick(BIRDS.length)]}${100 + pick(900)}`;
  return browsersBuyers().map(shortName).includes(short) ? newName() : `${short}-${randomHex()}`;
}

/** Without the part that makes it unique. */
export function shortName(buyer: string): string {
  return buyer.replace(/-[0-9a-f]{24}$/, "");
}

export function browsersBuyers(): string[] {
  return [...readCookie(OWN_COOKIE), ...readCookie(ADDED_COOKIE)];
}

function ownBuyer(): string | undefined {
  return readCookie(OWN_COOKIE)[0];
}

function readCookie(name: string): string[] {
  const cookie = document.cookie.split("; ").find((it) => it.startsWith(`${name}=`));
  return (
    cookie
      ?.slice(name.length + 1)
      .split("&")
      .map(decodeURIComponent) ?? []
  );
}

function writeCookie(name: string, buyers: string[]): void {
  const value = buyers.map(encodeURIComponent).join("&");
  // biome-ignore lint/suspicious/noDocumentCookie: the newer interface needs HTTPS.
  document.cookie = `${name}=${value}; max-age=${YEAR_SECONDS}; samesite=lax`;
}
