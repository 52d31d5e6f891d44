// Node has no WebSocket of its own before version 22. `ws` offers the browser's interface.

import NodeWebSocket from "ws";

export const WebSocket = NodeWebSocket as unknown as typeof globalThis.WebSocket;
