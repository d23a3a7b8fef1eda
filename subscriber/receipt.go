package subscriber

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relayclient"
	"github.com/streamjury/streamjury/internal/ticket"
	"github.com/streamjury/streamjury/internal/wire"
)

func (s *Subscription) signReceipt(relay *apiv1.RelayEndpoint, nonce []byte, isUnavailable bool) *apiv1.Receipt {
	record := s.getRecord(relay)
	receipt := &apiv1.Receipt{
		Ticket: s.grant.ticket, RelayId: relay.GetRelayId(), Nonce: nonce, Head: uint64(s.head),
		ReceivedCount: record.receivedCount, MissedCount: record.missedCount, Unavailable: isUnavailable,
		SignedAtMs: int64(protocol.NewTimestamp(s.client.config.Now())),
	}
	if s.link != nil && s.link.record == record {
		receipt.SubscriptionAgeMs = time.Since(s.link.openedAt).Milliseconds()
	}
	ticket.SignReceipt(s.key, s.grant.network, receipt)
	return receipt
}

func (s *Subscription) answerProbe(frame wire.Frame) error {
	nonce, err := relayclient.DecodeProbe(frame)
	if err != nil {
		return err
	}
	if s.disableReceipts {
		return nil
	}
	s.updateStats(func(stats *Stats) { stats.Receipts++ })
	return s.link.connection.WriteControl(wire.TypeReceipt, s.signReceipt(s.link.relay, nonce, false))
}
