package state

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func (s *State) updateStreams(signer identity.PublicKey, updates []*apiv1.StreamUpdate) error {
	owner, err := s.authorizeSponsor(signer)
	if err != nil {
		return err
	}
	if err := checkBatchSize("updates", len(updates)); err != nil {
		return err
	}
	settingsByID := make(map[uint32]*apiv1.StreamSettings, len(updates))
	for index, update := range updates {
		updated, err := s.authorizeOpenStream(signer, update.GetStreamId())
		if err != nil {
			return err
		}
		if settingsByID[update.StreamId] != nil {
			return fmt.Errorf("updates[%d]: stream %d is listed twice", index, update.StreamId)
		}
		settings := getUpdatedSettings(updated.Record, update)
		if err := ValidateStreamSettings(settings); err != nil {
			return fmt.Errorf("updates[%d]: %w", index, err)
		}
		if err := s.checkPublisherKey(owner, identity.PublicKey(settings.PublisherKey)); err != nil {
			return err
		}
		if err := updated.checkFormerPublisherKeys(settings.PublisherKey); err != nil {
			return err
		}
		settingsByID[update.StreamId] = settings
	}
	for _, update := range updates {
		s.changeSettings(lookUp(s.streams, update.StreamId), settingsByID[update.StreamId])
	}
	return nil
}

// getUpdatedSettings returns the stream's settings once update, and every earlier one, has taken effect.
func getUpdatedSettings(record *apiv1.Stream, update *apiv1.StreamUpdate) *apiv1.StreamSettings {
	settings := record.Settings.CloneVT()
	settings.PayPerEpoch = *cmp.Or(update.PayPerEpoch, new(cmp.Or(record.NextPayPerEpoch, settings.PayPerEpoch)))
	settings.RelayCount = *cmp.Or(update.RelayCount, new(cmp.Or(record.NextRelayCount, settings.RelayCount)))
	settings.DeadlineMs = *cmp.Or(update.DeadlineMs, &settings.DeadlineMs)
	settings.DeclaredMessagesPerS = *cmp.Or(update.DeclaredMessagesPerS, &settings.DeclaredMessagesPerS)
	settings.MaxOfflineMs = *cmp.Or(update.MaxOfflineMs, &settings.MaxOfflineMs)
	if update.PublisherKey != nil {
		settings.PublisherKey = slices.Clone(update.PublisherKey)
	}
	return settings
}

// changeSettings defers the pay and the relay count to the end of the epoch, so that time already served keeps its price.
func (s *State) changeSettings(changed *stream, settings *apiv1.StreamSettings) {
	record, current := changed.Record, changed.Record.Settings
	if !bytes.Equal(current.PublisherKey, settings.PublisherKey) {
		s.unindexPublisher(changed)
		record.PreviousPublisherKey, current.PublisherKey = current.PublisherKey, settings.PublisherKey
		s.retirePreviousPublisherKey(changed)
		s.recordFormerPublisher(changed)
		s.awaitReportOfPreviousKey(changed)
		changed.KeyChange = s.newKeyChange()
		s.indexPublisher(changed)
		s.inheritUsedFreeUnits(identity.PublicKey(record.PreviousPublisherKey), changed.getPublisherKey())
	}
	current.DeadlineMs, current.DeclaredMessagesPerS = settings.DeadlineMs, settings.DeclaredMessagesPerS
	changed.setMaxOffline(settings.MaxOfflineMs)
	record.NextPayPerEpoch, record.NextRelayCount = 0, 0
	if settings.PayPerEpoch != current.PayPerEpoch {
		record.NextPayPerEpoch = settings.PayPerEpoch
	}
	if settings.RelayCount != current.RelayCount {
		record.NextRelayCount = settings.RelayCount
	}
	s.markRouteChanged(changed)
	if s.header.Epoch == 0 {
		s.applyDeferredSettings(changed)
	}
}

func (s *State) newKeyChange() *apiv1.KeyChange {
	return &apiv1.KeyChange{TimeMs: s.header.TimeMs, Round: s.header.SealedRound}
}

// GetKeyChange returns the last replacement of one of the stream's keys while it was open, or nil.
func (s *State) GetKeyChange(id protocol.StreamID) *apiv1.KeyChange {
	if found := lookUp(s.streams, id); found != nil {
		return found.KeyChange.CloneVT()
	}
	return nil
}

func (t *stream) hasDeferredSettings() bool {
	return t.Record.NextPayPerEpoch != 0 || t.Record.NextRelayCount != 0
}

func (s *State) applyDeferredSettings(changed *stream) {
	record := changed.Record
	if !changed.hasDeferredSettings() {
		return
	}
	s.pay.EndPrice(changed.StreamState)
	record.Settings.PayPerEpoch = cmp.Or(record.NextPayPerEpoch, record.Settings.PayPerEpoch)
	if record.NextRelayCount != 0 {
		s.resizeStream(changed, record.NextRelayCount)
	}
	s.updatePositionLoad(changed)
	record.NextPayPerEpoch, record.NextRelayCount = 0, 0
	s.markRouteChanged(changed)
}

// resizeStream adds or removes the last positions, and spreads the reported audience over the new number.
func (s *State) resizeStream(resized *stream, relayCount uint32) {
	record := resized.Record
	if len(record.SubscriberCounts) > 0 {
		s.setTraffic(resized, record.MessagesPerEpoch, protocol.SpreadCounts(record.SubscriberCounts, relayCount))
	}
	for _, report := range record.IssuerAudiences {
		report.SubscriberCounts = protocol.SpreadCounts(report.SubscriberCounts, relayCount)
	}
	record.Settings.RelayCount, record.UnweightedCoveredCounts = relayCount, protocol.SpreadCounts(record.UnweightedCoveredCounts, relayCount)
	s.setPositionCount(resized, int(relayCount))
}
