// The world map. Its units are degrees, with y growing southwards.

/**
 * @typedef {{name: string, lat: number, lon: number}} Place
 * @typedef {Place & {health: "up" | "degraded" | "down", turns: number}} Site
 * @typedef {{x: number, y: number}} Point
 */

/** Beyond this many sites, names show only on hover. */
const MAX_LABELS = 40;

/**
 * @param {string} tag @param {Record<string, string | number>} attributes
 * @param {(Node | string)[]} children
 */
function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {string} id */
const layer = (id) => /** @type {Element} */ (document.getElementById(id));

/** Sites of one city would hide each other, so they push apart. @param {Point[]} points @param {number} gap */
function spread(points, gap) {
  for (let round = 0; round < 60; round++) {
    for (const [position, a] of points.entries()) {
      for (const b of points.slice(position + 1)) {
        const distance = Math.hypot(a.x - b.x, a.y - b.y);
        if (distance >= gap) continue;
        const angle = distance > 0 ? Math.atan2(a.y - b.y, a.x - b.x) : position;
        const push = (gap - distance) / 2;
        const [dx, dy] = [Math.cos(angle) * push, Math.sin(angle) * push];
        [a.x, a.y, b.x, b.y] = [a.x + dx, a.y + dy, b.x - dx, b.y - dy];
      }
    }
  }
}

export class WorldMap {
  /** @type {Map<string, Point>} */
  #points = new Map();
  /** A hundredth of the view's width. Marks are drawn in these, so they look the same at any zoom. */
  #unit = 1;
  /** Kept from round to round, so that an object glides when it moves. @type {Map<string, SVGElement>} */
  #objects = new Map();

  /** @param {Site[]} sites */
  showSites(sites) {
    if (sites.length !== this.#points.size || !sites.every(({ name }) => this.#points.has(name))) {
      this.#layOut(sites);
    }
    const busiest = Math.max(1000, ...sites.map(({ turns }) => turns));
    const isRoomy = sites.length <= MAX_LABELS;
    const radius = isRoomy ? 0.6 : 0.3;
    const marks = sites.map(({ name, health, turns }) => {
      const label = `${name} is ${health}`;
      const mark = shape(
        "g",
        { class: health, role: "img", "aria-label": label },
        shape("title", {}, `${label}, with ${turns} turns/s`),
        shape("circle", { class: "halo", r: radius * (1 + 4 * Math.sqrt(turns / busiest)) }),
        shape("circle", { r: radius }),
        shape("text", { y: 2 }, isRoomy ? name : ""),
      );
      return this.#put(mark, name, { x: 0, y: 0 });
    });
    layer("map-sites").replaceChildren(...marks);
  }

  /** @param {{name: string, site: string}[]} objects The hottest first; each shows its rank. */
  showObjects(objects) {
    const old = this.#objects;
    this.#objects = new Map();
    for (const [rank, { name, site }] of objects.entries()) {
      const mark =
        old.get(name) ??
        shape(
          "g",
          { class: "hot" },
          shape("title", {}, name),
          shape("path", { d: "M0-1.1 1.1 0 0 1.1-1.1 0z" }),
          shape("text", { y: 0.4 }),
        );
      mark.lastElementChild?.replaceChildren(String(rank + 1));
      const before = objects.slice(0, rank).filter((other) => other.site === site).length;
      this.#objects.set(name, this.#put(mark, site, { x: 1.2 + 1.6 * before, y: -1.2 }));
      if (!old.delete(name)) layer("map-objects").append(mark);
    }
    for (const mark of old.values()) mark.remove();
  }

  /** @param {{from: string, to: string}[]} links */
  showLinks(links) {
    const lines = links.flatMap(({ from, to }) => {
      const [a, b] = [this.#points.get(from), this.#points.get(to)];
      return a && b ? [shape("line", { x1: a.x, y1: a.y, x2: b.x, y2: b.y })] : [];
    });
    layer("map-links").replaceChildren(...lines);
  }

  /** Frames the sites. @param {Place[]} sites */
  #layOut(sites) {
    this.#points = new Map(sites.map(({ name, lat, lon }) => [name, { x: lon, y: -lat }]));
    const points = [...this.#points.values()];
    const [xs, ys] = [points.map(({ x }) => x), points.map(({ y }) => y)];
    const [left, right, top, bottom] = [
      Math.min(...xs),
      Math.max(...xs),
      Math.min(...ys),
      Math.max(...ys),
    ];
    const width = Math.max(40, right - left, bottom - top) * 1.3;
    const height = bottom - top + width / 5;
    const view = [(left + right - width) / 2, (top + bottom - height) / 2, width, height];
    layer("map").setAttribute("viewBox", view.join(" "));
    this.#unit = width / 100;
    spread(points, this.#unit * (sites.length <= MAX_LABELS ? 4 : 0.8));
  }

  /** @param {SVGElement} mark @param {string} site @param {Point} offset */
  #put(mark, site, offset) {
    const { x, y } = this.#points.get(site) ?? { x: 0, y: 0 };
    const shift = `translate(${offset.x}px, ${offset.y}px)`;
    mark.style.transform = `translate(${x}px, ${y}px) scale(${this.#unit}) ${shift}`;
    return mark;
  }
}
