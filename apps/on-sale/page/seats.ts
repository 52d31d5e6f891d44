// How the hall's seats are laid out.

const PER_ROW = 12;
export const SEATS = 10 * PER_ROW;

export function seatName(seat: number): string {
  return `${String.fromCharCode(65 + Math.floor(seat / PER_ROW))}${(seat % PER_ROW) + 1}`;
}

export function seatNames(seats: number[]): string {
  return seats.map(seatName).join(", ");
}
