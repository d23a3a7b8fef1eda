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

// maxReceiptAttempts at receiptWindow/maxReceiptAttempts apart end before the issuer stops accepting a receipt.
const maxReceiptAttempts = 4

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

// receiptSender spreads withholding receipts over time, because the epochs of all subscribers end at once.
type receiptSender struct {
	submit   func(context.Context, *apiv1.WithholdingReceipt) (isAnswered bool)
	ctx      context.Context
	cancel   context.CancelFunc
	flushing chan struct{}
	pending  sync.WaitGroup
}

func newReceiptSender(submit func(context.Context, *apiv1.WithholdingReceipt) bool) *receiptSender {
	sender := &receiptSender{submit: submit, flushing: make(chan struct{})}
	sender.ctx, sender.cancel = context.WithCancel(context.Background())
	return sender
}

// schedule submits receipt at a random time within receiptWindow.
func (r *receiptSender) schedule(receipt *apiv1.WithholdingReceipt, receiptWindow time.Duration) {
	r.pending.Go(func() {
		delay := rand.N(receiptWindow)
		for range maxReceiptAttempts {
			select {
			case <-time.After(delay):
			case <-r.flushing:
			}
			if r.submit(r.ctx, receipt) {
				return
			}
			delay = receiptWindow / maxReceiptAttempts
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
