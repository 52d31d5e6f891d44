export { type Answer, type Outcome, RoostError } from "./answer.js";
export { type Options, Roost } from "./client.js";
export type { ListEntry } from "./follow.js";
export type { IdPage, ListOptions } from "./list.js";
export type { Attendance } from "./live.js";
export { LongDecimal } from "./long-decimal.js";
export type { Attempt, Method, ObjectHandle, ReadOptions, WriteOptions } from "./object.js";
export type { WatchOptions } from "./watch.js";
export type { WatchStatus } from "./watch-status.js";
