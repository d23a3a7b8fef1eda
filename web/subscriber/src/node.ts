// Node 20 has no WebSocket, and no Node has a browser's limit of sockets.

// @ts-expect-error The package has no types of its own, and is used only as the standard class.
import WebSocket from "ws";
import { platform } from "./driver/socket_budget.js";

Object.assign(platform, { WebSocket, maxReservedSockets: Infinity });

export * from "./index.js";
