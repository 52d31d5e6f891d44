import { app } from "roost-sdk";
import { Counter } from "./counter.js";

export default app({ classes: { counter: Counter } });
