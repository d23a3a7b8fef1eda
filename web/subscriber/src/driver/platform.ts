/** What the entry point for Node replaces. Only a browser limits sockets, runs handshakes one at a time, and throttles timers. */
export const platform: { isBrowser: boolean; WebSocket?: typeof WebSocket } = { isBrowser: true };
