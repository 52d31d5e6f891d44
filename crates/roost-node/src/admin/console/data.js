// One object's data, in a dialog. It is users' text, so it is only ever set as text.

/**
 * @typedef {{tenant: string, class: string, id: string}} Name
 * @typedef {(url: string, options: RequestInit) => Promise<Response | null>} Ask
 */

/** @param {string} id */
const element = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/** Any one of them may be cut off from the object. */
const NODES_ASKED = 12;

/** Counts the look-ups, so that a slow answer does not appear under a later name. */
let latest = 0;

/** @param {Response | null} reply */
async function bodyOf(reply) {
  if (!reply) throw new Error("its node does not answer");
  const body = await reply.json();
  if (!reply.ok) throw new Error(body.detail);
  return body;
}

/** @param {Name} name @param {{name: string, url: string}[]} nodes @param {Ask} ask */
async function read(name, nodes, ask) {
  const inspection = { method: "PUT", body: JSON.stringify({ name, order: "inspect" }) };
  const stride = Math.ceil(nodes.length / NODES_ASKED);
  const asked = nodes.filter((_, index) => index % stride === 0).map(({ url }) => url);
  const answers = (asked.length ? asked : [""]).map(async (url) => ({
    url,
    found: await bodyOf(await ask(`${url}/v1/admin/put-back`, inspection)),
  }));
  const { url, found } = await Promise.any(answers).catch(({ errors }) =>
    Promise.reject(errors[0]),
  );
  if (!found.exists) {
    const question = { method: "POST", body: JSON.stringify(name) };
    const hasClass = await bodyOf(await ask(`${url}/v1/admin/has-class`, question));
    return [hasClass ? "It has no data." : "The tenant has no such class.", ""];
  }
  const owner = nodes.find((node) => node.name === found.owner)?.url ?? "";
  const request = { method: "POST", body: JSON.stringify([found.shard, name]) };
  const data = await bodyOf(await ask(`${owner}/v1/admin/data/text`, request));
  const rest = data.is_whole ? "" : " This is only its start: `roost get` prints more.";
  return [`Version ${data.version}, in ${found.site}.${rest}`, data.text];
}

/**
 * @param {Name} name
 * @param {{name: string, url: string}[]} nodes Those that are up.
 * @param {Ask} ask
 */
export async function showData(name, nodes, ask) {
  const own = ++latest;
  /** @param {string[]} texts */
  const show = ([note = "", text = ""]) => {
    if (own !== latest) return;
    element("data-note").textContent = note;
    element("data-text").textContent = text;
  };
  element("data-name").textContent = `${name.tenant}/${name.class}/${name.id}`;
  show(["Reading…"]);
  /** @type {HTMLDialogElement} */ (element("data")).showModal();
  show(await read(name, nodes, ask).catch((error) => [`It cannot be read: ${error.message}.`]));
}
