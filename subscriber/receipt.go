package subscriber

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

const (
	// maxReceiptAttempts are at least one interval of receiptWindow/maxReceiptAttempts apart.
	maxReceiptAttempts = 4
	// maxReceiptIntervals last 1.5 epochs, after which no counter accepts the receipt.
	maxReceiptIntervals = 6 * maxReceiptAttempts
)

func (s *Subscription) signReceiptLocked(relay RelayID, service subscribercore.Service, receipt *apiv1.Receipt) *apiv1.Receipt {
	now := s.getTime()
	receipt.RelayId, receipt.Head, receipt.Websocket = uint32(relay), uint64(s.core.GetHead()), s.request.UseWebSocket
	receipt.ReceivedCount, receipt.MissedCount = uint32(min(service.ReceivedCount, math.MaxUint32)), uint32(min(service.MissedCount, math.MaxUint32))
	receipt.Unavailable, receipt.SignedAtMs = service.IsUnavailable, now.Add(s.grant.clockOffset).UnixMilli()
	if link, exists := s.links[relay]; exists {
		receipt.SubscriptionAgeMs = now.Sub(link.dialedAt).Milliseconds()
	}
	s.grant.stream.SignReceipt(s.key, receipt)
	s.stats.AuditBytes += uint64(receipt.SizeVT())
	return receipt
}

func (s *Subscription) answerProbe(relay RelayID, nonce []byte) *apiv1.Receipt {
	if s.request.DisableReceipts {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stats.Receipts++
	return s.signReceiptLocked(relay, s.core.GetService(relay), &apiv1.Receipt{Ticket: s.ticket, Nonce: nonce})
}

func (s *Subscription) newLossReportLocked(service subscribercore.Service) *apiv1.Receipt {
	s.stats.LossReports++
	return s.signReceiptLocked(s.stats.PrimaryRelay, service, &apiv1.Receipt{Ticket: s.grant.GetTicket(), ReportRight: s.grant.GetReportRight()})
}

func (s *Subscription) drawReceiptLocked(relay RelayID, claim subscribercore.Claim) {
	if receipt := claim.Loss.DrawReceipt(s.grant.GetMinReceiptMillionths(), rand.Float64()); receipt != nil && !s.request.DisableReceipts {
		receipt.RelayId, receipt.Epoch, receipt.DurationMs = uint32(relay), uint64(claim.Epoch), claim.Duration.Milliseconds()
		s.receipts.schedule(receipt, s.grant.epochLength/4)
	}
}

func (s *Subscription) submitReceipt(ctx context.Context, receipt *apiv1.WithholdingReceipt) (isAnswered bool) {
	err := s.issuer.SubmitReceipt(ctx, receipt)
	if err != nil {
		s.logger.Debug("withholding receipt failed", "epoch", receipt.GetEpoch(), "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && (!connect.IsWireError(err) || connect.CodeOf(err) == connect.CodeUnavailable) {
		s.refreshGrantLocked(true) // The next attempt goes to an issuer that answers, and knows the subscription.
		return false
	}
	if err == nil {
		s.stats.WithholdingReceipts++
	} else {
		s.stats.RefusedWithholdingReceipts++
	}
	s.stats.AuditBytes += uint64(receipt.SizeVT())
	return true
}

// getRenewalProgress reports whether the issuer has refused the last renewal, so that no further grant may come.
func (s *Subscription) getRenewalProgress() (grantCount uint64, isRefused bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.stats.Grants, findRefusal(s.renewal.err) != nil
}

// receiptSender spreads withholding receipts over time, because the epochs of all subscribers end at once.
type receiptSender struct {
	submit             func(context.Context, *apiv1.WithholdingReceipt) (isAnswered bool)
	getRenewalProgress func() (grantCount uint64, isRefused bool)
	ctx                context.Context
	cancel             context.CancelFunc
	flushing           chan struct{}
	pending            sync.WaitGroup
}

func newReceiptSender(submit func(context.Context, *apiv1.WithholdingReceipt) bool, getRenewalProgress func() (uint64, bool)) *receiptSender {
	sender := &receiptSender{submit: submit, getRenewalProgress: getRenewalProgress, flushing: make(chan struct{})}
	sender.ctx, sender.cancel = context.WithCancel(context.Background())
	return sender
}

// schedule submits receipt at a random time within receiptWindow. A retry waits until an issuer has answered a renewal, so an
// outage uses up no attempts.
func (r *receiptSender) schedule(receipt *apiv1.WithholdingReceipt, receiptWindow time.Duration) {
	r.pending.Go(func() {
		var attemptCount int
		var grantCountAtAttempt uint64
		delay := rand.N(receiptWindow)
		for range maxReceiptIntervals {
			var isFlushing bool
			select {
			case <-time.After(delay):
			case <-r.flushing:
				isFlushing = true
			}
			delay = receiptWindow / maxReceiptAttempts
			grantCount, isRefused := r.getRenewalProgress()
			if attemptCount > 0 && grantCount == grantCountAtAttempt && !isRefused && !isFlushing {
				continue
			}
			if attemptCount, grantCountAtAttempt = attemptCount+1, grantCount; r.submit(r.ctx, receipt) || attemptCount == maxReceiptAttempts {
				return
			}
		}
	})
}

// flush submits the scheduled receipts at once, and waits for them until ctx ends. It is the last call.
func (r *receiptSender) flush(ctx context.Context) {
	defer r.cancel()
	defer context.AfterFunc(ctx, r.cancel)()
	close(r.flushing)
	r.pending.Wait()
}
