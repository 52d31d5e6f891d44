// The client's types, straight from the classes. None of their code reaches the page.

import type { ApiOf } from "roost-sdk";
import type app from "../src/app.js";

export type Api = ApiOf<typeof app>;
export type Mine = Api["hall"]["mine"]["result"];
export type Stage = NonNullable<Api["order"]["status"]["result"]["stage"]>;
