package state

import (
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

func (t *stream) getPublisherKey() identity.PublicKey {
	return identity.PublicKey(t.Record.Settings.PublisherKey)
}

func (s *State) indexPublisher(published *stream) {
	key := published.getPublisherKey()
	index, _ := slices.BinarySearch(s.streamsByPublisher[key], published.getID())
	s.streamsByPublisher[key] = slices.Insert(s.streamsByPublisher[key], index, published.getID())
	if published.isLive() {
		s.liveStreamCounts[key]++
	}
}

// unindexPublisher takes an open stream away from its publisher key.
func (s *State) unindexPublisher(published *stream) {
	key := published.getPublisherKey()
	index, _ := slices.BinarySearch(s.streamsByPublisher[key], published.getID())
	s.streamsByPublisher[key] = slices.Delete(s.streamsByPublisher[key], index, index+1)
	s.liveStreamCounts[key]--
	if len(s.streamsByPublisher[key]) == 0 {
		s.releasePublisher(key, published.Record.SponsorId)
	}
}

// releasePublisher keeps only the sponsor of a key that has no stream left.
func (s *State) releasePublisher(key identity.PublicKey, sponsorID uint32) {
	delete(s.streamsByPublisher, key)
	delete(s.liveStreamCounts, key)
	previous := s.publishers[key]
	s.publishers[key] = &statepb.PublisherRecord{Key: key.Bytes(), SponsorId: sponsorID}
	if s.rules.version >= 5 {
		s.publishers[key].ReportsServiceUntilMs = previous.GetReportsServiceUntilMs()
	}
	if s.rules.version >= RemovalRulesVersion {
		s.publishers[key].ReleaseEpoch = s.header.Epoch
	}
}

// checkPublisherKey keeps a key to one sponsor, also after its replacement. A publisher selects streams by its key and
// their names, so another sponsor could otherwise make it publish to that sponsor's stream.
func (s *State) checkPublisherKey(owner *sponsor, key identity.PublicKey) error {
	sponsorID := s.publishers[key].GetSponsorId()
	if streamIDs := s.streamsByPublisher[key]; len(streamIDs) > 0 {
		sponsorID = lookUp(s.streams, streamIDs[0]).Record.SponsorId
	}
	if sponsorID != 0 && sponsorID != owner.Id {
		return transaction.Reject(transaction.Conflict, "publisher_key %s belongs to sponsor %d", key, sponsorID)
	}
	return nil
}

func (s *State) checkPublisher(signer identity.PublicKey) error {
	if len(s.streamsByPublisher[signer]) == 0 {
		return transaction.Reject(transaction.Unauthorized, "signer %s is not the publisher of any stream", signer)
	}
	return nil
}

func (s *State) recordPublisherHeartbeat(signer identity.PublicKey) error {
	if err := s.checkPublisher(signer); err != nil {
		return err
	}
	sponsorID := lookUp(s.streams, s.streamsByPublisher[signer][0]).Record.SponsorId
	s.publishers[signer] = &statepb.PublisherRecord{
		Key: signer.Bytes(), SponsorId: sponsorID, HeartbeatMs: s.header.TimeMs, ReportsServiceUntilMs: s.publishers[signer].GetReportsServiceUntilMs(),
	}
	return nil
}
