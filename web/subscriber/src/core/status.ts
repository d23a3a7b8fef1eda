import { FrameType } from "../wire/frame.js";
import { getNextSequence } from "../wire/header.js";
import { Fault } from "./fault.js";
import type { Core } from "./state.js";

export type CoreStatus = "live" | "unreachable" | "repairing" | "ahead" | "no-publisher" | "late" | "silent";

/** Says why the subscription is not receiving the stream as it is published. */
export function getCoreStatus(core: Core): CoreStatus {
  const { latest } = core.order;
  if (!core.hasOpenLink) return "unreachable";
  if (core.start.isFixed && core.order.hasMissing) return "repairing";
  if (latest.runId !== 0n && core.head >= getNextSequence(latest)) return "ahead";
  if (latest.type === FrameType.RunEnd) return "no-publisher";
  let status: CoreStatus = "silent";
  for (const { link } of core.relays) {
    if (link?.hasFeed && link.fault === Fault.Stall && status === "silent") status = "no-publisher";
    if (!link?.hasFeed || link.fault === Fault.Stall || link.fault === Fault.Silence || link.fault === Fault.Invalid) continue;
    if (link.fault === Fault.Late) status = "late";
    else if (link.isOnTime || core.feeds.primaryFault === Fault.None) return "live";
  }
  return status;
}
