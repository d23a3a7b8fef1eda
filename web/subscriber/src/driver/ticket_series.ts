// A port of Series in internal/protocol/ticket.

import type { Ticket } from "../generated/streamjury/v1/ticket_pb.js";
import { emptyHeader, type Header, isAfter, isSameRun } from "../wire/header.js";

/** Selects the limited ticket that a subscription shows its primary relay, as an auditor does. */
export class TicketSeries {
  private latest = emptyHeader;
  private batchCount = 0;

  constructor(private readonly limitedTickets: readonly Ticket[]) {}

  /** Undefined once the last is used up. */
  get ticket(): Ticket | undefined {
    return this.limitedTickets.find(({ batchLimit }) => this.batchCount < Math.floor(batchLimit / 2));
  }

  observeHeader(header: Header): void {
    if (!isAfter(header, this.latest)) return;
    if (isSameRun(header, this.latest)) this.batchCount += countRunBatches(header) - countRunBatches(this.latest);
    else if (this.latest !== emptyHeader) this.batchCount += countRunBatches(header);
    this.latest = header;
  }
}

function countRunBatches(header: Header): number {
  return header.batchNumber - 1 + Math.min(header.messageCount, 1);
}
