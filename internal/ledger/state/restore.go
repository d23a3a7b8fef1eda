package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// ReadSnapshot restores what WriteSnapshot wrote and checks its invariants. It reads nothing past the snapshot's
// end, so the caller may store more data after it, and should pass a buffered reader.
func ReadSnapshot(initial *apiv1.Genesis, reader io.Reader) (*State, error) {
	s, err := newEmptyState(initial)
	if err != nil {
		return nil, err
	}
	var buffer bytes.Buffer
	for index := 0; s.court == nil; index++ {
		record, err := readRecord(reader, &buffer)
		if err == nil {
			err = s.restoreRecord(index, record)
		}
		if err != nil {
			return nil, fmt.Errorf("state snapshot record %d: %w", index, err)
		}
	}
	s.restoreRelayIndexes()
	s.pay = s.newPayRules()
	if err := s.CheckInvariants(); err != nil {
		return nil, fmt.Errorf("state snapshot: %w", err)
	}
	return s, nil
}

// readRecord grows buffer only as bytes arrive, so a corrupt length allocates nothing.
func readRecord(reader io.Reader, buffer *bytes.Buffer) (*statepb.SnapshotRecord, error) {
	var length [recordLengthSize]byte
	if _, err := io.ReadFull(reader, length[:]); err != nil {
		return nil, fmt.Errorf("read length: %w", err)
	}
	buffer.Reset()
	size := int64(binary.BigEndian.Uint32(length[:]))
	if _, err := io.CopyN(buffer, reader, size); err != nil {
		return nil, fmt.Errorf("read %d bytes: %w", size, err)
	}
	record := new(statepb.SnapshotRecord)
	return record, record.UnmarshalVT(buffer.Bytes())
}

func (s *State) restoreRecord(index int, record *statepb.SnapshotRecord) (err error) {
	switch index {
	case 0:
		return s.restorePreamble(record.GetPreamble())
	case 1:
		return s.restoreHeader(record.GetHeader())
	}
	switch kind := record.Kind.(type) {
	case *statepb.SnapshotRecord_Account:
		key, err := identity.NewPublicKey(kind.Account.GetKey())
		s.balances[key] = kind.Account.GetBalance()
		return err
	case *statepb.SnapshotRecord_UsedAllowance:
		key, err := identity.NewPublicKey(kind.UsedAllowance.GetKey())
		s.usedFreeUnits[key] = kind.UsedAllowance.GetUnitCount()
		return err
	case *statepb.SnapshotRecord_Publisher:
		key, err := identity.NewPublicKey(kind.Publisher.GetKey())
		s.publishers[key] = kind.Publisher
		return err
	case *statepb.SnapshotRecord_Sponsor:
		return s.restoreSponsor(kind.Sponsor)
	case *statepb.SnapshotRecord_KeyEscrow:
		return s.restoreKeyEscrow(kind.KeyEscrow)
	case *statepb.SnapshotRecord_SponsorChangeNumbers:
		return s.restoreSponsorChangeNumbers(kind.SponsorChangeNumbers)
	case *statepb.SnapshotRecord_Relay:
		return s.restoreRelay(kind.Relay)
	case *statepb.SnapshotRecord_Stream:
		return s.restoreStream(kind.Stream)
	case *statepb.SnapshotRecord_Request:
		request := kind.Request
		if len(request.GetKey()) != len(requestKey{}) {
			return fmt.Errorf("request key has %d bytes, expected %d", len(request.GetKey()), len(requestKey{}))
		}
		s.requests.insert(requestKey(request.Key), requestEntry{request.ActionHash, request.ExpirySecond, request.Result, request.IsExtensionUnpaid})
		return nil
	case *statepb.SnapshotRecord_Court:
		s.court, err = court.Restore(s.parameters, courtLedger{s}, kind.Court)
		return err
	}
	return fmt.Errorf("unexpected kind %T", record.Kind)
}

func (s *State) restorePreamble(preamble *statepb.SnapshotPreamble) error {
	if version := preamble.GetFormatVersion(); getRuleSet(version) == nil {
		return fmt.Errorf("format_version is %d, expected 1 to %d", version, MaxRulesVersion)
	}
	if !bytes.Equal(preamble.NetworkId, s.networkID[:]) {
		return fmt.Errorf("network ID is %x, genesis has %s", preamble.NetworkId, s.networkID)
	}
	s.pendingMovements, s.hasUnknownDeferredFees = preamble.DeferredFees.GetMovements(), preamble.DeferredFees == nil
	return nil
}

func (s *State) restoreHeader(header *statepb.StateHeader) error {
	if header.GetMembership() == nil {
		return errors.New("header is missing")
	}
	if version := max(header.RulesVersion, header.NextRulesVersion); version > MaxRulesVersion {
		return fmt.Errorf("header has rules version %d, expected at most %d", version, MaxRulesVersion)
	}
	if len(header.AdminKey) > 0 && !isKey(header.AdminKey) {
		return errors.New("header has a malformed admin_key")
	}
	if slices.ContainsFunc(header.UnobservedPeriods, func(unobserved *statepb.UnobservedPeriod) bool { return unobserved.Period == nil }) {
		return errors.New("header has an unobserved period without times")
	}
	s.relays.lastID, s.streams.lastID = header.LastRelayId, header.LastStreamId
	s.header, s.rules = header, getRuleSet(max(header.RulesVersion, 1))
	s.hasUnknownDeferredFees = s.hasUnknownDeferredFees && s.rules.defersRepeatFees
	return nil
}

// canRestore accepts ascending IDs, with gaps only up to the highest ID at the last removal.
func canRestore[Element any](records *table[Element], id uint32) bool {
	return id != 0 && id-1 <= records.lastID && (len(records.ids) == 0 || id > records.ids[len(records.ids)-1])
}

func isKey(encoded []byte) bool { return len(encoded) == len(identity.PublicKey{}) }

func (s *State) restoreSponsor(stored *apiv1.Sponsor) error {
	if int(stored.GetId()) != len(s.sponsors.elements)+1 || !isKey(stored.Key) || stored.Services != nil && !isKey(stored.Services.ServiceKey) {
		return fmt.Errorf("sponsor %d is out of order or has a malformed key", stored.GetId())
	}
	s.addSponsor(stored)
	return nil
}

func (s *State) restoreSponsorChangeNumbers(stored *statepb.SponsorChangeNumbers) error {
	if len(s.sponsors.elements) == 0 || stored == nil {
		return errors.New("sponsor_change_numbers is empty or follows no sponsor")
	}
	lookUp(s.sponsors, s.sponsors.lastID).changeNumbers = stored
	return nil
}

func (s *State) restoreRelay(stored *statepb.RelayState) error {
	record := stored.GetRecord()
	if !canRestore(s.relays, record.GetId()) || !isKey(record.OwnerKey) || !isKey(record.NodeKey) || len(stored.RecentPay) != collateralEpochs {
		return fmt.Errorf("relay %d is out of order or has a malformed key or recent_pay", record.GetId())
	}
	if slices.ContainsFunc(stored.RetiredNodeKeys, func(key []byte) bool { return !isKey(key) }) {
		return fmt.Errorf("relay %d has a malformed key in retired_node_keys", record.Id)
	}
	s.addRelay(stored)
	return nil
}

func (s *State) restoreStream(stored *statepb.StreamState) error {
	record := stored.GetRecord()
	if !canRestore(s.streams, record.GetId()) || lookUp(s.sponsors, record.SponsorId) == nil {
		return fmt.Errorf("stream %d is out of order or has the unknown sponsor %d", record.GetId(), record.GetSponsorId())
	}
	if err := ValidateStreamSettings(record.Settings); err != nil {
		return fmt.Errorf("stream %d: %w", record.Id, err)
	}
	positionCount := 0
	if record.Status == apiv1.StreamStatus_STREAM_STATUS_OPEN {
		positionCount = int(record.Settings.RelayCount)
	}
	hasWrongLength := func(counts []uint32) bool { return len(counts) != 0 && len(counts) != positionCount }
	if len(record.RelayIds) != positionCount || len(stored.PeriodStarts) != positionCount || hasWrongLength(record.SubscriberCounts) ||
		slices.ContainsFunc(record.IssuerAudiences, func(report *apiv1.IssuerAudience) bool { return hasWrongLength(report.SubscriberCounts) }) {
		return fmt.Errorf("stream %d has a list whose length is not its position count %d", record.Id, positionCount)
	}
	s.addStream(stored)
	return nil
}

// restoreRelayIndexes visits the relays in the order of each index, so that every insertion appends.
func (s *State) restoreRelayIndexes() {
	for _, r := range slices.SortedFunc(slices.Values(s.relays.elements), comparePoolOrder) {
		s.indexRelay(r, notInPool)
	}
	compareHeardRounds := func(left, right *relay) int { return cmp.Compare(left.HeardRound, right.HeardRound) }
	for _, r := range slices.SortedFunc(slices.Values(s.relays.elements), compareHeardRounds) {
		if r.IsTracked() && !r.Record.Absent {
			r.presence = s.presentRelays.PushBack(r)
		}
	}
}
