import { getHigher, getLower, type Sequence } from "../wire/sequence.js";
import { type Action, ActionKind } from "./event.js";

/** The range (after, until] that the latest possible gaps cover. No delivery has followed them. */
export class ReportedGap {
  private after: Sequence = 0n;
  private until: Sequence = 0n;

  /**
   * Returns false for a possible gap within that range. Several runs can each imply the same gap. One that
   * follows a delivery is admitted, because the application may have restored its state since the last.
   */
  admitAction(action: Action): boolean {
    if (action.kind === ActionKind.Deliver) this.after = this.until = 0n;
    if (action.kind !== ActionKind.Gap || !action.isUncertain) return true;
    const isSeparate = action.after > this.until || action.until < this.after;
    if (!isSeparate && action.after >= this.after && action.until <= this.until) return false;
    this.after = isSeparate ? action.after : getLower(this.after, action.after);
    this.until = isSeparate ? action.until : getHigher(this.until, action.until);
    return true;
  }
}
