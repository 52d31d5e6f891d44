export { type ApiOf, type App, app } from "./app.js";
export { type Attempt, type Effect, effect, secret } from "./effect.js";
export type { Caller, Claims } from "./host.js";
export {
  type Callback,
  callback,
  type Expiry,
  expireAfter,
  type Later,
  type Method,
  type Migration,
  migration,
  type Outcome,
  Refusal,
  read,
  type Topic,
  topic,
  transient,
  write,
} from "./methods.js";
export { type Edge, Problem, type Route, route } from "./route.js";
export { type Cell, cell, type List, list, type Range, type Table, table } from "./state.js";
export type { Turn } from "./turn.js";
export { type Input, type Json, type ListPage, type Output, type Type, t } from "./types.js";
