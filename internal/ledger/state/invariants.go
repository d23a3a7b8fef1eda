package state

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// CheckInvariants checks that money is conserved, that no stream has paid more than it was funded, and that
// streams, relays and cases refer to one another consistently. Its cost is linear in the size of the state.
func (s *State) CheckInvariants() error {
	if err := s.checkConservation(); err != nil {
		return err
	}
	for _, checked := range s.streams.elements {
		if err := s.checkStream(checked); err != nil {
			return fmt.Errorf("stream %d: %w", checked.Record.Id, err)
		}
	}
	for _, drawn := range s.header.PendingDraw.GetStreams() {
		if lookUp(s.streams, drawn.StreamId) == nil {
			return fmt.Errorf("the pending draw has the unknown stream %d", drawn.StreamId)
		}
	}
	for _, drawn := range s.header.PendingDraw.GetCandidates() {
		if lookUp(s.relays, drawn.RelayId) == nil {
			return fmt.Errorf("the pending draw has the unknown relay %d", drawn.RelayId)
		}
	}
	lockedDeposits := make(map[uint32]uint64)
	for _, openCase := range s.court.ListCases() {
		if accused := lookUp(s.relays, openCase.AccusedId); accused == nil || accused.Record.OpenCaseId != openCase.Id {
			return fmt.Errorf("case %d is not the open case of its accused relay %d", openCase.Id, openCase.AccusedId)
		}
		for _, flag := range openCase.Flags {
			lockedDeposits[flag.FlaggerId] += flag.Deposit
		}
	}
	for _, checked := range s.relays.elements {
		if err := s.checkRelay(checked, lockedDeposits[checked.Record.Id]); err != nil {
			return fmt.Errorf("relay %d: %w", checked.Record.Id, err)
		}
	}
	return errors.Join(s.pay.CheckInvariants(), s.checkPositionLoads())
}

// checkPositionLoads compares the incrementally maintained loads with those that a restored state would have.
func (s *State) checkPositionLoads() error {
	var expectedPay uint64
	expectedLoads := make([]positionLoad, len(s.relays.elements)+1)
	for _, checked := range s.liveStreams {
		expected := s.computePositionLoad(checked)
		if checked.isOpen() && checked.positionLoad != expected {
			return fmt.Errorf("stream %d: positionLoad is %+v, expected %+v", checked.Record.Id, checked.positionLoad, expected)
		}
		for _, relayID := range checked.Record.RelayIds {
			row := s.relays.findRow(relayID)
			expectedLoads[row] = expectedLoads[row].add(expected)
			expectedPay += expected.pay
		}
	}
	for _, checked := range s.relays.elements {
		if expected := expectedLoads[s.relays.findRow(checked.Record.Id)]; checked.assignedLoad != expected {
			return fmt.Errorf("relay %d: assignedLoad is %+v, expected %+v", checked.Record.Id, checked.assignedLoad, expected)
		}
	}
	if s.totals.positionPay != expectedPay {
		return fmt.Errorf("positionPay is %d, expected %d", s.totals.positionPay, expectedPay)
	}
	return nil
}

func (s *State) checkConservation() error {
	total := addSaturating(s.header.Burned, uint64(s.court.GetTreasury()))
	for _, balance := range s.balances {
		total = addSaturating(total, balance)
	}
	for _, r := range s.relays.elements {
		total = addSaturating(addSaturating(addSaturating(total, r.Record.Stake), r.Record.Bond), r.Record.HeldPay)
	}
	for _, funded := range s.streams.elements {
		total = addSaturating(total, funded.Record.Deposit)
	}
	if total != s.supply {
		return fmt.Errorf("balances, stakes, bonds, held pay, deposits, treasury and burned money add up to %d, genesis supply is %d", total, s.supply)
	}
	return nil
}

func (s *State) checkStream(checked *stream) error {
	record := checked.Record
	accounted := addSaturating(addSaturating(record.Deposit, record.TotalPaid), record.Refund)
	if accounted != record.TotalFunded && record.TotalFunded != math.MaxUint64 {
		return fmt.Errorf("deposit %d, total_paid %d and refund %d do not add up to total_funded %d",
			record.Deposit, record.TotalPaid, record.Refund, record.TotalFunded)
	}
	for position, relayID := range record.RelayIds {
		if relayID == 0 {
			continue
		}
		holder := lookUp(s.relays, relayID)
		if holder == nil || !holder.IsServing() || slices.Index(record.RelayIds, relayID) != position {
			return fmt.Errorf("position %d has relay %d, which is unknown, not serving or listed twice", position, relayID)
		}
	}
	for _, reservation := range checked.Reservations {
		if holder := lookUp(s.relays, reservation.RelayId); holder == nil || !holder.IsTracked() || int(reservation.Position) >= len(record.RelayIds) {
			return fmt.Errorf("relay %d has a reservation, but it has departed or the position does not exist", reservation.RelayId)
		}
	}
	for _, ended := range checked.EndedPeriods {
		if lookUp(s.relays, ended.RelayId) == nil || ended.PaidMs <= 0 || ended.PaidMs > s.parameters.EpochMs+checked.ReportedServiceMs+checked.CarriedServiceMs {
			return fmt.Errorf("ended service period of relay %d has paid_ms %d or an unknown relay", ended.RelayId, ended.PaidMs)
		}
		if !isValidPrice(ended.Price) {
			return fmt.Errorf("ended service period of relay %d has a price with relay_count 0", ended.RelayId)
		}
	}
	return nil
}

func isValidPrice(price *statepb.Price) bool { return price == nil || price.RelayCount > 0 }

func (s *State) checkRelay(r *relay, expectedLocked uint64) error {
	record := r.Record
	if record.LockedDeposits != expectedLocked || record.LockedDeposits > record.Stake {
		return fmt.Errorf("locked_deposits is %d, stake is %d and its open flags lock %d", record.LockedDeposits, record.Stake, expectedLocked)
	}
	if expected := newEndpoint(record); !r.endpoint.EqualVT(expected) {
		return fmt.Errorf("endpoint is {%v}, expected {%v}", r.endpoint, expected)
	}
	if record.OpenCaseId != 0 && s.court.GetCase(protocol.CaseID(record.OpenCaseId)) == nil {
		return fmt.Errorf("open_case_id %d is not an open case", record.OpenCaseId)
	}
	for _, former := range r.FormerPositions {
		if lookUp(s.streams, former.StreamId) == nil {
			return errors.New("the stream of a former position does not exist")
		}
	}
	return nil
}
