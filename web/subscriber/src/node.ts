// Node 20 has no WebSocket.

// @ts-expect-error The package has no types of its own, and is used only as the standard class.
import WebSocket from "ws";
import { platform } from "./driver/platform.js";
import { nodePrimitives } from "./node_primitives.js";
import { primitives } from "./wire/primitives.js";

Object.assign(platform, { WebSocket, isBrowser: false });
Object.assign(primitives, nodePrimitives);

export * from "./index.js";
