import { toBinary } from "@bufbuild/protobuf";
import { type IssueTicketRequest, IssueTicketRequestSchema, type TicketResult } from "../generated/streamjury/v1/issuer_pb.js";

/** Both are within an issuer's limits for one call. */
const maxBatchLength = 128;
const maxBatchBytes = 100 << 10;

export type SendBatch = (requests: IssueTicketRequest[]) => Promise<TicketResult[]>;

interface Call {
  request: IssueTicketRequest;
  signal: AbortSignal;
  send: SendBatch;
  resolve(result: TicketResult): void;
  reject(cause: unknown): void;
}

/** Has one IssueTickets call in flight to an issuer. The requests that arrive meanwhile form the next ones. */
export class TicketBatcher {
  private waiting: Call[] = [];
  private isSending = false;

  /** The batch that takes request uses the send of its first one. */
  requestTicket(request: IssueTicketRequest, signal: AbortSignal, send: SendBatch): Promise<TicketResult> {
    let abort = () => {};
    return new Promise<TicketResult>((resolve, reject) => {
      signal.throwIfAborted();
      signal.addEventListener("abort", (abort = () => reject(signal.reason)));
      this.waiting.push({ request, signal, send, resolve, reject });
      if (!this.isSending) void this.sendBatches();
    }).finally(() => signal.removeEventListener("abort", abort));
  }

  /** The waiting calls fail together with a batch, so that a dead issuer costs all of them one timeout. */
  private async sendBatches(): Promise<void> {
    this.isSending = true;
    for (let batch = this.takeBatch(); batch[0]; batch = this.takeBatch()) {
      try {
        const results = await batch[0].send(batch.map(({ request }) => request));
        if (results.length !== batch.length) throw new Error(`the response has ${results.length} results for ${batch.length} requests`);
        batch.forEach((call, index) => call.resolve(results[index]!));
      } catch (cause) {
        for (const call of [...batch, ...this.waiting.splice(0)]) call.reject(cause);
      }
    }
    this.isSending = false;
  }

  private takeBatch(): Call[] {
    this.waiting = this.waiting.filter(({ signal }) => !signal.aborted);
    let size = 0;
    const fittingCount = this.waiting.slice(0, maxBatchLength).filter(({ request }) => (size += toBinary(IssueTicketRequestSchema, request).length) <= maxBatchBytes).length;
    return this.waiting.splice(0, Math.max(1, fittingCount));
  }
}
