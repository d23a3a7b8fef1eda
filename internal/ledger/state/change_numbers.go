package state

import (
	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// applyInOrder is applyAction with the check of known_change_count. An accepted action counts as a change even if it
// sets the current values, because a delayed one would undo it all the same.
func (s *State) applyInOrder(signer identity.PublicKey, body *apiv1.TransactionBody) (ids []uint64, err error) {
	if !s.rules.countsChanges {
		return s.applyAction(signer, body)
	}
	// A creation and a closure undo each other, and neither undoes one of its own kind.
	isClosure := body.GetCloseStream() != nil || body.GetCloseStreams() != nil
	if body.KnownChangeCount != nil {
		for _, number := range s.listChangeNumbers(signer, body, !isClosure) {
			if *number > *body.KnownChangeCount {
				return nil, transaction.Reject(transaction.Superseded, "known_change_count is %d, and change %d has set the same record", *body.KnownChangeCount, *number)
			}
		}
	}
	if ids, err = s.applyAction(signer, body); err != nil {
		return ids, err
	}
	if numbers := s.listChangeNumbers(signer, body, isClosure); len(numbers) > 0 { // The action may have created its subjects.
		s.header.ChangeCount++
		for _, number := range numbers {
			*number = s.header.ChangeCount
		}
	}
	return ids, nil
}

// listChangeNumbers returns the change number of each existing subject of body's action, which need not be valid. For
// a stream that it creates or closes, selectsClosure chooses between the numbers of those two actions.
func (s *State) listChangeNumbers(signer identity.PublicKey, body *apiv1.TransactionBody, selectsClosure bool) (numbers []*uint64) {
	addStream := func(changed *stream) {
		if changed != nil && selectsClosure {
			numbers = append(numbers, &changed.ClosureChangeNumber)
		} else if changed != nil {
			numbers = append(numbers, &changed.CreationChangeNumber)
		}
	}
	switch action := body.Action.(type) {
	case *apiv1.TransactionBody_LaunchNetwork, *apiv1.TransactionBody_ReplaceAdminKey:
		numbers = append(numbers, &s.header.AdminChangeNumber)
	case *apiv1.TransactionBody_AdmitSponsor:
		key, _ := identity.NewPublicKey(action.AdmitSponsor.GetSponsorKey()) // An invalid key is zero.
		if admitted := s.sponsorsByKey[key]; admitted != nil {
			numbers = append(numbers, &admitted.changeNumbers.Admission)
		}
		if admitted := lookUp(s.sponsors, s.GetSponsorIDByName(action.AdmitSponsor.GetName())); admitted != nil {
			numbers = append(numbers, &admitted.changeNumbers.Admission)
		}
	case *apiv1.TransactionBody_SetSponsorServices:
		if owner := s.sponsorsByKey[signer]; owner != nil {
			numbers = append(numbers, &owner.changeNumbers.Services)
		}
	case *apiv1.TransactionBody_SetBudget:
		if owner := s.sponsorsByKey[signer]; owner != nil {
			numbers = append(numbers, &owner.changeNumbers.Budget)
		}
	case *apiv1.TransactionBody_RevokeAccounts:
		if owner := s.sponsorsByKey[signer]; owner != nil {
			numbers = owner.appendRevocationChangeNumbers(numbers, action.RevokeAccounts)
		}
	case *apiv1.TransactionBody_CreateStreams:
		if owner := s.sponsorsByKey[signer]; owner != nil {
			for _, order := range action.CreateStreams.GetStreams() {
				addStream(owner.streamsByName[order.GetSettings().GetName()])
			}
			if selectsClosure {
				numbers = append(numbers, &owner.changeNumbers.RemovedClosure)
			}
		}
	case *apiv1.TransactionBody_UpdateStreams:
		for _, update := range action.UpdateStreams.GetUpdates() {
			if updated := lookUp(s.streams, update.GetStreamId()); updated != nil {
				numbers = updated.appendSettingChangeNumbers(numbers, update)
			}
		}
	case *apiv1.TransactionBody_CloseStream:
		addStream(lookUp(s.streams, action.CloseStream.GetStreamId()))
	case *apiv1.TransactionBody_CloseStreams:
		for _, streamID := range action.CloseStreams.GetStreamIds() {
			addStream(lookUp(s.streams, streamID))
		}
	case *apiv1.TransactionBody_UpdateRelay, *apiv1.TransactionBody_ReplaceNodeKey:
		if r := lookUp(s.relays, max(body.GetUpdateRelay().GetRelayId(), body.GetReplaceNodeKey().GetRelayId())); r != nil {
			numbers = append(numbers, &r.SettingsChangeNumber)
		}
	case *apiv1.TransactionBody_SetMaintenance:
		if r := lookUp(s.relays, action.SetMaintenance.GetRelayId()); r != nil {
			numbers = append(numbers, &r.MaintenanceChangeNumber)
		}
	}
	return numbers
}

// appendSettingChangeNumbers appends the change number of each setting that update has.
func (t *stream) appendSettingChangeNumbers(numbers []*uint64, update *apiv1.StreamUpdate) []*uint64 {
	appendIf := func(isSet bool, number *uint64) {
		if isSet {
			numbers = append(numbers, number)
		}
	}
	appendIf(update.PayPerEpoch != nil, &t.PayChangeNumber)
	appendIf(update.RelayCount != nil, &t.RelayCountChangeNumber)
	appendIf(update.DeadlineMs != nil, &t.DeadlineChangeNumber)
	appendIf(update.PublisherKey != nil, &t.PublisherChangeNumber)
	appendIf(update.MaxOfflineMs != nil, &t.MaxOfflineChangeNumber)
	appendIf(update.DeclaredMessagesPerS != nil, &t.DeclaredRateChangeNumber)
	return numbers
}
