// The menu of sites. It names the one that calls go through, and offers only those that answer.

import { element, say, sleep } from "./page.js";

export interface Entrance {
  site: string;
  url: string;
}

const SHOW_EVERY_MS = 500;
const PROBE_PAUSE_MS_PER_NODE = 300;
const PROBE_PATIENCE_MS = 5_000;

export async function offerSites(
  nodes: Entrance[],
  gateway: () => string,
  leaveFor: (url: string) => void,
): Promise<void> {
  const menu = element<HTMLSelectElement>("site");
  const options = nodes.map(({ site, url }) => new Option(site, url));
  menu.append(...options);

  let shown: HTMLOptionElement | undefined;
  const showGateway = () => {
    const url = new URL(gateway());
    // The page may have been opened under another name of the same machine.
    const inUse =
      options.find(({ value }) => value === url.origin) ??
      options.find(({ value }) => new URL(value).port === url.port);
    if (inUse && inUse !== shown) inUse.selected = true;
    shown = inUse;
  };
  showGateway();
  setInterval(showGateway, SHOW_EVERY_MS);

  const probe = async (option: HTMLOptionElement) => {
    option.disabled = !(await answers(option.value));
    option.text = `${nodes[option.index]?.site}${option.disabled ? " (down)" : ""}`;
    return !option.disabled;
  };
  menu.onchange = async () => {
    const chosen = menu.selectedOptions[0] as HTMLOptionElement;
    if (await probe(chosen)) return leaveFor(chosen.value);
    say("notice", `${nodes[chosen.index]?.site} does not answer.`);
    shown = undefined;
  };
  while (options.length > 0) {
    if (!document.hidden) await Promise.all(options.map(probe));
    await sleep(options.length * PROBE_PAUSE_MS_PER_NODE);
  }
}

function answers(url: string): Promise<boolean> {
  const signal = AbortSignal.timeout(PROBE_PATIENCE_MS);
  return fetch(`${url}/healthz`, { mode: "no-cors", cache: "no-store", signal }).then(
    () => true,
    () => false,
  );
}
