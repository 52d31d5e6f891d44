// Moments whose age includes the time that the machine has slept.
//
// The monotonic clock stands still in a sleep, and the wall clock can be set back. So an age is the
// larger of their two advances. A wall clock that is set forward passes for a sleep.

export class Moment {
  readonly #monotonic = performance.now();
  readonly #wall = Date.now();

  get ageMs(): number {
    return Math.max(performance.now() - this.#monotonic, Date.now() - this.#wall);
  }
}
