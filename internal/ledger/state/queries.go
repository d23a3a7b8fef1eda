package state

import (
	"iter"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// GetNetworkID returns the hash of the genesis.
func (s *State) GetNetworkID() protocol.NetworkID { return s.networkID }

// GetGenesis returns the genesis. It is shared; the caller must not modify it.
func (s *State) GetGenesis() *apiv1.Genesis { return s.genesis }

// GetParameters returns the network's parameters. They are shared; the caller must not modify them.
func (s *State) GetParameters() *apiv1.Parameters { return s.parameters }

// GetTime returns the ledger time: that of the last seal, or the genesis time before the first.
func (s *State) GetTime() protocol.Timestamp { return protocol.Timestamp(s.header.TimeMs) }

// GetEpoch returns the current epoch.
func (s *State) GetEpoch() protocol.Epoch { return protocol.Epoch(s.header.Epoch) }

// GetSealedRound returns the last sealed round.
func (s *State) GetSealedRound() protocol.Round { return protocol.Round(s.header.SealedRound) }

// GetRevealedRound returns the last revealed round.
func (s *State) GetRevealedRound() protocol.Round { return protocol.Round(s.header.RevealedRound) }

// GetNextEpochEnd returns the end of the current epoch, or 0 while no launch time is set.
func (s *State) GetNextEpochEnd() protocol.Timestamp {
	if s.header.LaunchTimeMs == 0 {
		return 0
	}
	return protocol.Timestamp(s.header.LaunchTimeMs + int64(s.header.Epoch)*s.parameters.EpochMs)
}

// GetLedgerMembers returns the ledger nodes that the genesis and the admin's changes define.
func (s *State) GetLedgerMembers() []*apiv1.LedgerMember { return cloneMembers(s.header.Members) }

// GetMembership returns the stakes that were frozen at the start of the current epoch.
func (s *State) GetMembership() *apiv1.Membership { return s.header.Membership.CloneVT() }

// GetStatus summarizes the state in constant time.
func (s *State) GetStatus() *apiv1.NetworkStatus {
	status := s.getSettledStatus()
	status.RulesVersion, status.NextRulesVersion, status.AdminKey = s.rules.version, s.header.NextRulesVersion, s.GetAdminKey().Bytes()
	status.UnbudgetedDeliveriesPerEpoch, status.UnusedPanelMessages = s.court.GetAuditorBudget()
	status.ChangeCount = s.header.ChangeCount
	status.UnobservedPeriods = s.pay.ListReportablePeriods()
	return status
}

// getSettledStatus returns the part of the status that a settlement puts into the history.
func (s *State) getSettledStatus() *apiv1.NetworkStatus {
	auditCommitted, auditLimit := s.court.GetAuditBudget()
	return &apiv1.NetworkStatus{
		TimeMs:             s.header.TimeMs,
		Epoch:              s.header.Epoch,
		LaunchTimeMs:       s.header.LaunchTimeMs,
		SealedRound:        s.header.SealedRound,
		RevealedRound:      s.header.RevealedRound,
		SettledEpoch:       max(s.header.Epoch, 1) - 1,
		ActiveRelayCount:   s.totals.activeRelayCount,
		AbsentRelayCount:   uint32(len(s.absentRelays)),
		OpenStreamCount:    s.totals.openStreamCount,
		OpenCaseCount:      uint32(s.court.GetOpenCaseCount()),
		TotalStake:         s.totals.memberStake,
		DeliveriesPerEpoch: s.totals.deliveriesPerEpoch,
		SharedOutage:       s.isSharedOutage(),
		Burned:             s.header.Burned,
		Treasury:           uint64(s.court.GetTreasury()),

		AuditBudgetCommitted: auditCommitted,
		AuditBudgetLimit:     auditLimit,
		RulesVersion:         s.header.RulesVersion,
	}
}

// GetBalance returns the spendable money of an account.
func (s *State) GetBalance(key identity.PublicKey) protocol.Amount {
	return protocol.Amount(s.balances[key])
}

// IsKnownSigner reports whether key has an account or a role. No transaction of any other key can succeed, so the
// API may refuse it without writing to the log.
func (s *State) IsKnownSigner(key identity.PublicKey) bool {
	_, hasAccount := s.balances[key]
	return hasAccount || s.relaysByNodeKey[key] != nil || s.IsTrustedKey(key) || s.awaitsReportOfReplacedKey(key) || s.mayEndRuns(key)
}

// IsTrustedKey reports whether key is the admin's, or the own, service or publisher key of an admitted sponsor.
func (s *State) IsTrustedKey(key identity.PublicKey) bool {
	return s.sponsorsByKey[key] != nil || s.streamsByPublisher[key] != nil || s.isAdminKey(key)
}

// GetSponsorCount returns the highest sponsor ID.
func (s *State) GetSponsorCount() int { return len(s.sponsors.elements) }

// GetSponsor returns nil for an unknown ID.
func (s *State) GetSponsor(id protocol.SponsorID) *apiv1.Sponsor {
	if found := lookUp(s.sponsors, id); found != nil {
		return found.CloneVT()
	}
	return nil
}

// GetSponsorIDByKey looks up a sponsor key or a service key. It returns 0 for an unknown key.
func (s *State) GetSponsorIDByKey(key identity.PublicKey) protocol.SponsorID {
	if found := s.sponsorsByKey[key]; found != nil {
		return protocol.SponsorID(found.Id)
	}
	return 0
}

// GetRelayCount returns the highest relay ID.
func (s *State) GetRelayCount() int { return int(s.relays.lastID) }

// IterateRelayIDs yields the IDs of the live state's relays from firstID on. The state may change between two of them.
func (s *State) IterateRelayIDs(firstID uint64) iter.Seq[protocol.RelayID] {
	return iterateIDs[protocol.RelayID](s.relays, firstID)
}

// GetRelay returns nil for an unknown ID, and for a relay that has left the live state.
func (s *State) GetRelay(id protocol.RelayID) *apiv1.Relay {
	if found := lookUp(s.relays, id); found != nil {
		return s.addWithdrawableEpoch(found.Record.CloneVT())
	}
	return nil
}

// GetRelayIDByNodeKey returns 0 for an unknown key.
func (s *State) GetRelayIDByNodeKey(key identity.PublicKey) protocol.RelayID {
	if found := s.relaysByNodeKey[key]; found != nil {
		return found.getID()
	}
	return 0
}

// GetRelayIDsByOwner returns every relay that key has bonded, in ascending order.
func (s *State) GetRelayIDsByOwner(key identity.PublicKey) []protocol.RelayID {
	return slices.Clone(s.relaysByOwner[key])
}

// GetStreamCount returns the highest stream ID.
func (s *State) GetStreamCount() int { return int(s.streams.lastID) }

// IterateStreamIDs is IterateRelayIDs for streams.
func (s *State) IterateStreamIDs(firstID uint64) iter.Seq[protocol.StreamID] {
	return iterateIDs[protocol.StreamID](s.streams, firstID)
}

// GetStream returns nil for an unknown ID, and for a stream that has left the live state.
func (s *State) GetStream(id protocol.StreamID) *apiv1.Stream {
	if found := lookUp(s.streams, id); found != nil {
		return s.addHeartbeats(found.Record.CloneVT())
	}
	return nil
}

// GetStreamIDByName returns the sponsor's newest stream of that name, or 0.
func (s *State) GetStreamIDByName(sponsorID protocol.SponsorID, name string) protocol.StreamID {
	if owner := lookUp(s.sponsors, sponsorID); owner != nil && owner.streamsByName[name] != nil {
		return owner.streamsByName[name].getID()
	}
	return 0
}

// GetStreamIDsOfRelay returns the streams in which the relay holds a position, in ascending order.
func (s *State) GetStreamIDsOfRelay(id protocol.RelayID) []protocol.StreamID {
	found := lookUp(s.relays, id)
	if found == nil {
		return nil
	}
	streamIDs := make([]protocol.StreamID, len(found.assignments))
	for index, assigned := range found.assignments {
		streamIDs[index] = assigned.streamID
	}
	return streamIDs
}

// GetStreamIDsOfSponsor returns the sponsor's streams, closed ones included, in ascending order.
func (s *State) GetStreamIDsOfSponsor(id protocol.SponsorID) []protocol.StreamID {
	if found := lookUp(s.sponsors, id); found != nil {
		return slices.Clone(found.streamIDs)
	}
	return nil
}

// GetStreamIDsOfPublisher returns the streams that key publishes, closed ones included, in ascending order.
func (s *State) GetStreamIDsOfPublisher(key identity.PublicKey) []protocol.StreamID {
	return slices.Clone(s.streamsByPublisher[key])
}

// GetStreamRoute returns nil unless the stream is open. Routes share their endpoints, which the caller may keep but not modify.
func (s *State) GetStreamRoute(id protocol.StreamID) *apiv1.StreamRoute {
	found := lookUp(s.streams, id)
	if found == nil || !found.isOpen() {
		return nil
	}
	route := s.newRoute(found, found.Record.RelayIds)
	route.RunStatus = s.getRunStatus(found)
	return route
}

// GetLastRoute returns nil unless the stream has closed under rules 3. The route has the version of the closed record.
func (s *State) GetLastRoute(id protocol.StreamID) *apiv1.StreamRoute {
	if found := lookUp(s.streams, id); found != nil && len(found.LastRelayIds) > 0 {
		route := s.newRoute(found, found.LastRelayIds)
		route.LastRun, route.ClosedAtMs = s.getLastRun(found), found.ClosedAtMs
		return route
	}
	return nil
}

func (s *State) newRoute(found *stream, relayIDs []uint32) *apiv1.StreamRoute {
	record, owner := found.Record, lookUp(s.sponsors, found.Record.SponsorId)
	route := &apiv1.StreamRoute{
		StreamId:      record.Id,
		SponsorId:     record.SponsorId,
		Name:          record.Settings.Name,
		PublisherKey:  slices.Clone(record.Settings.PublisherKey),
		ServiceKey:    slices.Clone(owner.Services.GetServiceKey()),
		IssuerAddress: owner.getIssuerAddress(record.Id),
		DeadlineMs:    record.Settings.DeadlineMs,
		RouteVersion:  record.RouteVersion,
		Relays:        make([]*apiv1.RelayEndpoint, len(relayIDs)),

		SponsorKey:            slices.Clone(owner.Key),
		ServiceKeyEndorsement: slices.Clone(owner.Services.GetEndorsement()),
		PreviousServiceKey:    slices.Clone(owner.PreviousServiceKey),
		PreviousPublisherKey:  slices.Clone(record.PreviousPublisherKey),
		IssuerAddresses:       slices.Clone(owner.Services.GetIssuerAddresses()),
		PayPerEpoch:           record.Settings.PayPerEpoch,
		DeclaredMessagesPerS:  record.Settings.DeclaredMessagesPerS,
		KeyChange:             found.KeyChange.CloneVT(),
		FormerPublishers:      (&apiv1.RunLog{FormerPublishers: found.RunLog.GetFormerPublishers()}).CloneVT().FormerPublishers,
	}
	previousIndex := max(0, len(found.FormerPublisherKeys)-1)
	for _, key := range found.FormerPublisherKeys[max(0, previousIndex-protocol.MaxEarlierKeyCount):previousIndex] {
		route.EarlierPublisherKeys = append(route.EarlierPublisherKeys, slices.Clone(key))
	}
	for position, relayID := range relayIDs {
		if holder := lookUp(s.relays, relayID); holder != nil {
			route.Relays[position] = holder.endpoint
		} else {
			route.Relays[position] = new(apiv1.RelayEndpoint)
		}
	}
	return route
}

func newEndpoint(record *apiv1.Relay) *apiv1.RelayEndpoint {
	return &apiv1.RelayEndpoint{
		RelayId:      record.Id,
		NodeKey:      slices.Clone(record.NodeKey),
		Address:      record.Address,
		WebsocketUrl: record.WebsocketUrl,
		Capacity:     record.Capacity,

		FormerCapacity: record.FormerCapacity,
	}
}

// GetAuditTarget returns the relay's streams with their last reported traffic, or nil for an unknown ID.
func (s *State) GetAuditTarget(id protocol.RelayID) *apiv1.AuditTarget {
	found := lookUp(s.relays, id)
	if found == nil {
		return nil
	}
	target := &apiv1.AuditTarget{Relay: found.endpoint.CloneVT(), Streams: make([]*apiv1.AuditStream, len(found.assignments)), IsExcused: found.Record.Absent && s.isSharedOutage()}
	target.HasJury, target.IsSeenByJurors = court.HasJury(s.getOpenCase(found)), court.IsSeenByJurors(s.getOpenCase(found))
	for index, assigned := range found.assignments {
		audited := lookUp(s.streams, assigned.streamID)
		record, owner := audited.Record, lookUp(s.sponsors, audited.Record.SponsorId)
		rateConfirmedAtMs, _ := s.getConfirmationTimesMs(record)
		target.Streams[index] = &apiv1.AuditStream{
			StreamId:         record.Id,
			SponsorId:        record.SponsorId,
			Position:         assigned.position,
			MessagesPerEpoch: record.MessagesPerEpoch,
			SubscriberCount:  audited.getSubscriberCount(int(assigned.position)),
			DeadlineMs:       record.Settings.DeadlineMs,
			ServiceKey:       slices.Clone(owner.Services.GetServiceKey()),
			IssuerAddress:    owner.getIssuerAddress(record.Id),

			PayPerEpoch:          (record.Settings.PayPerEpoch-1)/uint64(record.Settings.RelayCount) + 1,
			DeclaredMessagesPerS: record.Settings.DeclaredMessagesPerS,
			WebsocketPercent:     record.WebsocketPercent,
			IsRateExpired:        s.rules.recordsReportTimes && !s.isReportCurrent(rateConfirmedAtMs),
		}
		if audited.PublisherStoppedAtMs > rateConfirmedAtMs {
			target.Streams[index].MessagesPerEpoch = 0
		}
	}
	return target
}
