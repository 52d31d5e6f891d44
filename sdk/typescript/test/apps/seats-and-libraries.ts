// The same app with large libraries in its heap.

import * as jose from "jose";
import Stripe from "stripe";
import * as z from "zod";

Object.assign(globalThis, { kept: [jose, Stripe, z] });

export { default } from "./seats.js";
