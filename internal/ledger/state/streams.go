package state

import (
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// MaxRelayCount is the most relay positions that one stream may have.
	MaxRelayCount = 64
	// MinDeadlineMs keeps a sponsor from making ordinary network latency count as lateness.
	MinDeadlineMs = 100
	// MaxDeadlineMs is one hour.
	MaxDeadlineMs = 3600 * 1000
)

type stream struct {
	*statepb.StreamState
	positionLoad positionLoad // Current while the stream is open.
}

func (t *stream) getID() protocol.StreamID { return protocol.StreamID(t.Record.Id) }

func (t *stream) isOpen() bool { return t.Record.Status == apiv1.StreamStatus_STREAM_STATUS_OPEN }

// isLive reports whether the stream is open, or closed and waiting for its refund.
func (t *stream) isLive() bool { return t.Record.Status != apiv1.StreamStatus_STREAM_STATUS_CLOSED }

// addFunding takes an amount that the caller has passed to checkBudget, and debited from the sponsor's account.
func (s *State) addFunding(funded *stream, amount uint64) {
	owner := lookUp(s.sponsors, funded.Record.SponsorId)
	funded.addDeposit(amount)
	s.chargeBudget(owner, amount)
	s.updatePositionLoad(funded)
	s.recordMovement(apiv1.MovementKind_MOVEMENT_KIND_FUNDING, amount, newBalanceHolding(owner.Key), newDepositHolding(owner, funded.Record.Id))
}

func (t *stream) addDeposit(amount uint64) {
	t.Record.Deposit += amount
	t.Record.TotalFunded = addSaturating(t.Record.TotalFunded, amount)
}

func (s *State) openStream(owner *sponsor, settings *apiv1.StreamSettings) *stream {
	predecessor := owner.streamsByName[settings.Name]
	opened := s.addStream(&statepb.StreamState{
		Record: &apiv1.Stream{
			Id:        s.streams.lastID + 1,
			SponsorId: owner.Id,
			Settings:  settings.CloneVT(),
			Status:    apiv1.StreamStatus_STREAM_STATUS_OPEN,
			RelayIds:  make([]uint32, settings.RelayCount),
		},
		Weight:       getPositionWeight(settings.ExpectedDeliveriesPerEpoch, settings.RelayCount),
		PeriodStarts: make([]int64, settings.RelayCount),
	})
	if predecessor != nil {
		opened.ClosureChangeNumber = predecessor.ClosureChangeNumber
		s.continueRunLog(opened, predecessor)
	}
	s.addForgottenRuns(opened)
	s.markRouteChanged(opened)
	return opened
}

// addStream stores a new or restored stream and enters it in every index.
func (s *State) addStream(stored *statepb.StreamState) *stream {
	added := &stream{StreamState: stored}
	s.streams.add(added.Record.Id, added)
	owner, settings := lookUp(s.sponsors, added.Record.SponsorId), added.Record.Settings
	owner.streamIDs = append(owner.streamIDs, added.getID())
	owner.streamsByName[settings.Name] = added
	s.indexPublisher(added)
	s.indexRunLog(added)
	if added.isLive() {
		s.liveStreams = append(s.liveStreams, added)
		s.totals.liveStreamCount++
		owner.liveStreamCount++
	}
	if !added.isOpen() {
		return added
	}

	s.totals.openStreamCount++
	s.totals.positionCount += uint64(settings.RelayCount)
	s.addDeliveries(owner, added.getDeliveries())
	for position, relayID := range added.Record.RelayIds {
		if holder := lookUp(s.relays, relayID); holder != nil {
			holder.addAssignment(added, position)
		}
	}
	s.indexVacancies(added)
	s.updatePositionLoad(added)
	return added
}

func (s *State) findStream(streamID uint32) (*stream, error) {
	if found := lookUp(s.streams, streamID); found != nil {
		return found, nil
	}
	return nil, transaction.Reject(transaction.NotFound, "stream %d does not exist", streamID)
}

func (s *State) findSponsorStream(owner *sponsor, streamID uint32) (*stream, error) {
	found, err := s.findStream(streamID)
	if err == nil && found.Record.SponsorId != owner.Id {
		return nil, transaction.Reject(transaction.Unauthorized,
			"stream %d belongs to sponsor %d, signer is sponsor %d", streamID, found.Record.SponsorId, owner.Id)
	}
	return found, err
}

func (s *State) authorizeOpenStream(signer identity.PublicKey, streamID uint32) (*stream, error) {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return nil, err
	}
	found, err := s.findSponsorStream(owner, streamID)
	if err == nil && !found.isOpen() {
		return nil, transaction.Reject(transaction.WrongState, "stream %d is closed", streamID)
	}
	return found, err
}

func (s *State) topUpStream(signer identity.PublicKey, topUp *apiv1.TopUpStream) error {
	funded, err := s.authorizeOpenStream(signer, topUp.GetStreamId())
	if err != nil {
		return err
	}
	if err := s.checkBudget(lookUp(s.sponsors, funded.Record.SponsorId), topUp.Amount); err != nil {
		return err
	}
	if err := s.debitAccount(signer, topUp.Amount); err != nil {
		return err
	}
	s.addFunding(funded, topUp.Amount)
	return nil
}

func (s *State) closeStream(signer identity.PublicKey, request *apiv1.CloseStream) error {
	closed, err := s.authorizeOpenStream(signer, request.GetStreamId())
	if err != nil {
		return err
	}
	s.stopStream(closed)
	return nil
}

// closeStreams returns the IDs of the streams that were still open.
func (s *State) closeStreams(signer identity.PublicKey, streamIDs []uint32) (closedIDs []uint64, err error) {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return nil, err
	}
	if err := checkBatchSize("stream_ids", len(streamIDs)); err != nil {
		return nil, err
	}
	for _, streamID := range streamIDs {
		if _, err := s.findSponsorStream(owner, streamID); err != nil {
			return nil, err
		}
	}
	for _, streamID := range streamIDs {
		if closed := lookUp(s.streams, streamID); closed.isOpen() {
			s.stopStream(closed)
			closedIDs = append(closedIDs, uint64(streamID))
		}
	}
	return closedIDs, nil
}

// stopStream takes effect at once. The deposit stays until the settlement has paid for the time served.
func (s *State) stopStream(closed *stream) {
	record := closed.Record
	if s.rules.keepsLastRelays {
		closed.LastRelayIds = slices.Clone(record.RelayIds)
	}
	if s.rules.version >= RemovalRulesVersion {
		closed.ClosedAtMs = s.header.TimeMs
	}
	if s.rules.version >= 5 {
		for _, reservation := range closed.Reservations {
			closed.LastReservedRelayIds = append(closed.LastReservedRelayIds, reservation.RelayId)
		}
	}
	s.setPositionCount(closed, 0)
	s.totals.openStreamCount--
	s.setTraffic(closed, record.MessagesPerEpoch, nil)
	s.court.RemoveClosedDeliveries()
	record.UnweightedCoveredCounts = nil
	record.IssuerAudiences = nil
	record.Status, record.NextPayPerEpoch, record.NextRelayCount = apiv1.StreamStatus_STREAM_STATUS_CLOSING, 0, 0
	s.markRouteChanged(closed)
	if s.header.Epoch == 0 {
		s.refundDeposit(closed)
	}
}

func (s *State) refundDeposit(closed *stream) {
	record, owner := closed.Record, lookUp(s.sponsors, closed.Record.SponsorId)
	s.refundAmount(closed, record.Deposit)
	record.Status = apiv1.StreamStatus_STREAM_STATUS_CLOSED
	closed.UnreportedService = nil
	// The last route lists the keys that precede the previous one.
	closed.FormerPublisherKeys = slices.Delete(closed.FormerPublisherKeys, 0, max(0, len(closed.FormerPublisherKeys)-1-protocol.MaxEarlierKeyCount))
	s.totals.liveStreamCount--
	s.liveStreamCounts[closed.getPublisherKey()]--
	owner.liveStreamCount--
}
