/** One way in which a link fails. */
export enum Fault {
  None,
  /** The live feed omitted batches without declaring it. */
  Skip,
  /** A malformed frame, or one that the publisher did not sign. */
  Invalid,
  /** The relay declared that it lacks batches. */
  DeclaredGap,
  /** The relay declared that it is not current, or showed no signed frame. */
  Stall,
  /** A failed dial, a refusal, a close or a timeout. It ends the link. */
  Disconnected,
  /** A signed frame or a Pong is overdue. */
  Silence,
  /** A signed frame arrived after the stream's deadline. */
  Late,
  /** Replaces the four first faults on a connection that anyone on the path can alter. */
  Unauthenticated,
}

/** Reports whether only the relay can have caused fault. */
export function isRelayFault(fault: Fault): boolean {
  return fault === Fault.Skip || fault === Fault.Invalid;
}

/** Reports whether the relay stated fault, which may have begun upstream of it. */
export function isDeclaredFault(fault: Fault): boolean {
  return fault === Fault.DeclaredGap || fault === Fault.Stall;
}
