// Adds the web APIs that the engine and its extensions lack. A bundle runs this before the app's code.

import { host } from "../host.js";
import { console } from "./console.js";
import * as events from "./events.js";
import { fetch, Request, Response } from "./fetch.js";
import { Blob, File, FormData } from "./forms.js";
import { intl } from "./locale.js";
import "./signatures.js";
import * as timers from "./timers.js";

Object.assign(globalThis, events, timers, { console, self: globalThis, Intl: intl });
Object.assign(globalThis, { fetch, Request, Response, Blob, File, FormData });

// The engine's own generator keeps its state in memory, so it would repeat itself in every turn.
Math.random = host.random;
