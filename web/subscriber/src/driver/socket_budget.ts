import { platform } from "./platform.js";

/** Chromium holds back every further WebSocket until one has closed. See journal/page-socket-limit.md. */
const maxPageSockets = 255;
/** What subscriptions may reserve. The rest is room for the backups of a failover. */
export const maxReservedSockets = 240;
/** A page with no more sockets than this creates no iframe. */
const maxUnframedSockets = 32;

let reservedCount = 0;

/** Reserves a subscription's permanent sockets, and returns the function that releases them once. */
export function reserveSockets(count: number): () => void {
  if (platform.isBrowser && reservedCount + count > maxReservedSockets) {
    throw new RangeError(
      `the page's subscriptions use ${reservedCount} of ${maxReservedSockets} WebSockets, and this one needs ${count}: ` +
        "close one, omit liveBackup, or combine streams into one with subjects",
    );
  }
  reservedCount += count;
  return () => {
    reservedCount -= count;
    count = 0;
  };
}

/**
 * The sockets of one URL in a hidden iframe. A socket to a frozen relay counts against the browser's limit for 60 s after
 * its close, unless the document that created it is removed.
 */
interface SocketFrame {
  element: HTMLIFrameElement;
  sockets: Set<WebSocket>;
}

const unframedSockets = new Set<WebSocket>();
const framesByUrl = new Map<string, SocketFrame>();

export function openWebSocket(url: string, protocol: string): WebSocket {
  reclaimSockets();
  const frame = unframedSockets.size >= maxUnframedSockets && typeof document !== "undefined" ? getFrame(url) : undefined;
  const realm = (frame?.element.contentWindow ?? globalThis) as typeof globalThis;
  const socket = new (platform.WebSocket ?? realm.WebSocket)(url, protocol);
  socket.onerror = () => {}; // A close event follows. The package ws throws an error that has no listener.
  if (platform.WebSocket) return socket;
  (frame?.sockets ?? unframedSockets).add(socket);
  return socket;
}

export function closeWebSocket(socket: WebSocket): void {
  socket.close();
  reclaimSockets();
}

function getFrame(url: string): SocketFrame {
  let frame = framesByUrl.get(url);
  if (!frame?.element.isConnected) {
    frame = { element: document.createElement("iframe"), sockets: new Set() };
    frame.element.style.display = "none";
    document.documentElement.append(frame.element);
    framesByUrl.set(url, frame);
  }
  return frame;
}

/** Removes each empty frame and, at the browser's limit, each one whose sockets hang in their close. */
function reclaimSockets(): void {
  const groups = [unframedSockets, ...[...framesByUrl.values()].map(({ sockets }) => sockets)];
  for (const sockets of groups) sockets.forEach((socket) => socket.readyState === WebSocket.CLOSED && sockets.delete(socket));
  const isAtLimit = groups.reduce((count, { size }) => count + size, 0) >= maxPageSockets;
  for (const [url, { element, sockets }] of framesByUrl) {
    const states = [...sockets].map(({ readyState }) => readyState);
    if (states.length === 0 || (isAtLimit && states.includes(WebSocket.CLOSING) && !states.includes(WebSocket.OPEN))) {
      element.remove();
      framesByUrl.delete(url);
    }
  }
}
