export type { Gap, Message, State, Statistics, Status, SubscribeOptions, WatchEvent, WatchOptions } from "./api.js";
export { AccessError } from "./api.js";
export { Subscription } from "./subscription.js";
export { Watchlist } from "./watchlist.js";
