export type { Gap, Message, State, Statistics, Status, SubscribeOptions } from "./api.js";
export { AccessError } from "./api.js";
export { Subscription } from "./subscription.js";
