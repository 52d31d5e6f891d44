// Draws the hall: curved rows that widen away from the stage, split by two aisles.

import { element } from "./page.js";

export type Look = "free" | "held" | "sold" | "mine" | "bought" | "unknown";

const ROW_LENGTHS = [16, 18, 20, 22, 22, 24, 26, 28, 28, 30, 32, 32];
const FOCUS = { x: 450, y: -300 };
const FIRST_ROW_RADIUS = 440;
const ROW_SPACING = 35;
const SEAT_SPACING = 25;
const AISLE_WIDTH = 20;
const SEAT_SIZE = 19;

const PLACES = ROW_LENGTHS.flatMap((length, row) =>
  Array.from({ length }, (_, column) => ({ row, column, length })),
);

export const SEAT_COUNT = PLACES.length;

export function seatName(seat: number): string {
  const place = PLACES[seat];
  return place ? `${rowName(place.row)}${place.column + 1}` : `#${seat}`;
}

export function seatNames(seats: number[]): string {
  return seats.map(seatName).join(", ");
}

/** Returns a function that repaints every seat. */
export function drawHall(onPick: (seat: number) => void): (look: (seat: number) => Look) => void {
  const shapes = PLACES.map(({ row, column, length }, seat) => {
    const corner = -SEAT_SIZE / 2;
    const shape = draw("rect", row, offset(column, length), {
      x: corner,
      y: corner,
      width: SEAT_SIZE,
      height: SEAT_SIZE,
      rx: 6,
      role: "button",
      tabindex: 0,
      "data-seat": seat,
    });
    // The second half of a double click would put back the seat that the first has held.
    shape.onclick = ({ detail }) => void (detail < 2 && onPick(seat));
    shape.addEventListener("keydown", ({ key }) => key === "Enter" && onPick(seat));
    return shape;
  });
  ROW_LENGTHS.forEach((length, row) => {
    for (const column of [-1, length]) {
      draw("text", row, offset(column, length), { class: "row-name" }).append(rowName(row));
    }
  });
  // On a phone the hall is wider than the page, and opens at its middle.
  const floor = element("floor");
  floor.scrollLeft = (floor.scrollWidth - floor.clientWidth) / 2;
  return (look) => {
    shapes.forEach((shape, seat) => {
      shape.setAttribute("class", look(seat));
      shape.ariaLabel = `${seatName(seat)}, ${look(seat)}`;
    });
  };
}

function rowName(row: number): string {
  return "ABCDEFGHJKLM".charAt(row);
}

/** The distance along the row from its middle. */
function offset(column: number, length: number): number {
  const fromMiddle = column - (length - 1) / 2;
  const pastAisle = Math.abs(fromMiddle) > length / 4;
  return fromMiddle * SEAT_SPACING + (pastAisle ? Math.sign(fromMiddle) * AISLE_WIDTH : 0);
}

function draw(tag: string, row: number, along: number, attributes: object): SVGElement {
  const radius = FIRST_ROW_RADIUS + row * ROW_SPACING;
  const degrees = (-along / radius) * (180 / Math.PI);
  const transform = `translate(${FOCUS.x} ${FOCUS.y}) rotate(${degrees}) translate(0 ${radius})`;
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries({ ...attributes, transform })) {
    shape.setAttribute(name, String(value));
  }
  return element("seats").appendChild(shape);
}
