package node

import (
	"cmp"
	"errors"
	"math"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/archive"
	"github.com/streamjury/streamjury/internal/ledger/figures"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

// streamHistory is a figures.StreamHistory that keeps its first error.
type streamHistory struct {
	service *service
	events  *archive.Archive
	// activationMs is 0 until the activation of figures.HistoryOnlyRulesVersion.
	activationMs int64
	err          error
}

// IsClosed ignores a closure after activationMs, which follows every epoch whose causes are inferred.
func (h *streamHistory) IsClosed(stream *apiv1.Stream) bool {
	return stream.GetStatus() != apiv1.StreamStatus_STREAM_STATUS_OPEN && (h.activationMs == 0 || stream.GetLastRoute().GetClosedAtMs() <= h.activationMs)
}

func (h *streamHistory) GetStream(id uint32) (stream *apiv1.Stream) {
	h.service.ledger.read(func(ledger *state.State) {
		if stream = ledger.GetStream(protocol.StreamID(id)); stream != nil {
			stream.LastRoute = ledger.GetLastRoute(protocol.StreamID(id))
		}
	})
	if stream == nil {
		var err error
		stream, err = findRemovedStream(h.events, &apiv1.GetStreamRequest{Id: id})
		h.err = cmp.Or(h.err, err)
	}
	return stream
}

func (h *streamHistory) GetCharge(stream *apiv1.Stream, epoch uint64) (found *apiv1.StreamCharge) {
	_, err := h.events.VisitCharges(protocol.SponsorID(stream.GetSponsorId()), protocol.StreamID(stream.GetId()), &apiv1.EpochRange{FirstEpoch: epoch, LastEpoch: epoch},
		archive.Page{Size: 1}, func(_ uint64, charge *apiv1.StreamCharge) { found = charge.CloneVT() })
	if !errors.Is(err, archive.ErrChargesOmitted) {
		h.err = cmp.Or(h.err, err)
	}
	return found
}

// addReductions takes the same consecutive epochs of each relay in turn. Each epoch is explained as the rules that settled
// it do. events must include the activation of rulesVersion.
func (s *service) addReductions(events *archive.Archive, rulesVersion uint32, relays []*apiv1.Relay, earnings []*apiv1.Earning) error {
	if len(earnings) == 0 {
		return nil
	}
	preceding, contextErr := events.ListReductionContext(earnings[0].Epoch, relays...)
	firstRecordedEpoch, activationMs, err := events.GetHistoryOnlyActivation()
	history := &streamHistory{service: s, events: events, activationMs: activationMs, err: contextErr}
	if activationMs == 0 && rulesVersion < figures.HistoryOnlyRulesVersion {
		firstRecordedEpoch = math.MaxUint64
	}
	precedingCount, epochCount := len(preceding)/len(relays), len(earnings)/len(relays)
	for index := range relays {
		own := slices.Concat(preceding[index*precedingCount:][:precedingCount], earnings[index*epochCount:][:epochCount])
		figures.AddReductionsByRules(own, precedingCount, firstRecordedEpoch, s.getCalendar().EpochMs, history)
	}
	return cmp.Or(err, history.err)
}
