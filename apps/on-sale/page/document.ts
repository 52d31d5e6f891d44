// Helpers for the document. Text always goes in as text, never as markup.

export function element<Kind extends HTMLElement>(id: string): Kind {
  const found = document.querySelector<Kind>(`#${id}`);
  if (!found) throw new Error(`the page has no #${id}`);
  return found;
}

export function say(id: string, text: string): void {
  element(id).textContent = text;
}
