// Package court runs the cases against relays: flags and deposits, admission within the audit budget, panel draws,
// votes, verdicts and the money that they move. The ledger state embeds it. It is deterministic, reads time only
// from sealed rounds, and is not safe for concurrent use.
//
// A case waits in the queue, is screened by a small panel unless it has a sentinel's record, and is then decided by a
// jury. Only a jury's recorded majority ejects. After each call, the embedding state applies TakeEffects.
//
// The decisions that differ between rules versions are behind the policy interface. The files named rules4 hold the
// current ones. The decisions of rules 1 to 3 are frozen, because old histories replay through them.
package court

import (
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Court holds the open cases. A closed case leaves it through an event.
type Court struct {
	parameters  *apiv1.CourtParameters
	epochLength time.Duration
	roundLength time.Duration
	ledger      Ledger
	policy      policy
	// rulesVersion is 0 before rules 3.
	rulesVersion uint32

	now         protocol.Timestamp
	sealedRound protocol.Round
	lastCaseID  protocol.CaseID
	treasury    protocol.Amount
	owedFees    []*apiv1.OwedSeatFee

	cases         map[protocol.CaseID]*apiv1.Case
	caseByAccused map[protocol.RelayID]*apiv1.Case
	// Each open case is either in flagQueue, while nothing but flags supports it and it has had no panel, or in activeCases.
	flagQueue       flagQueue
	activeCases     map[protocol.CaseID]*apiv1.Case
	backedCaseCount map[protocol.RelayID]uint32
	records         map[protocol.RelayID]*apiv1.CourtRecord
	// pools ascend by epoch. The last is current; a pending draw may name an earlier one.
	pools []*sortition.Pool

	effects      []Effect
	events       []*apiv1.Event
	changedCases map[protocol.CaseID]struct{}
}

// New returns an empty court under rules 1. The parameters must have passed CheckParameters.
func New(parameters *apiv1.Parameters, ledger Ledger) *Court {
	epochLength := protocol.GetEpochLength(parameters)
	c := &Court{
		parameters:      parameters.GetCourt(),
		epochLength:     epochLength,
		roundLength:     time.Duration(parameters.GetRoundMs()) * time.Millisecond,
		ledger:          ledger,
		cases:           map[protocol.CaseID]*apiv1.Case{},
		caseByAccused:   map[protocol.RelayID]*apiv1.Case{},
		activeCases:     map[protocol.CaseID]*apiv1.Case{},
		backedCaseCount: map[protocol.RelayID]uint32{},
		records:         map[protocol.RelayID]*apiv1.CourtRecord{},
		changedCases:    map[protocol.CaseID]struct{}{},
	}
	c.policy = &rules1{Court: c, budget: auditBudget{epochLength: epochLength}}
	return c
}

// SetMembership freezes the pool that later panels are drawn from. Call it once for each epoch, in order.
// A membership without stake is ignored, and the previous one stays current.
func (c *Court) SetMembership(membership *apiv1.Membership) {
	if pool, err := sortition.NewPool(membership); err == nil {
		c.pools = append(c.pools, pool)
		c.prunePools()
	}
}

// SealRound advances time, ends the panels whose deadline is round, and admits waiting cases. Their panels are
// drawn from round's randomness, which nobody can know before the entry that seals it is applied.
func (c *Court) SealRound(round protocol.Round, now protocol.Timestamp) {
	if c.now/protocol.Timestamp(c.epochLength.Milliseconds()) != now/protocol.Timestamp(c.epochLength.Milliseconds()) {
		defer c.pruneRecords()
	}
	c.sealedRound, c.now = round, now
	c.policy.advanceCases()
}

// RevealRound draws the panels that wait for round. Rounds must be revealed in order.
func (c *Court) RevealRound(round protocol.Round, randomness protocol.Hash) {
	for _, openCase := range selectCases(c.activeCases, func(openCase *apiv1.Case) bool {
		return openCase.Status == apiv1.CaseStatus_CASE_STATUS_DRAWING && GetCurrentPanel(openCase).BeaconRound <= uint64(round)
	}) {
		c.drawPanel(openCase, round, randomness)
	}
	c.prunePools()
}

// Changes are the outcomes of the calls since the last TakeChanges.
type Changes struct {
	// Events hold copies of the cases.
	Events []*apiv1.Event
	// CaseIDs ascend, and include the cases that closed.
	CaseIDs []protocol.CaseID
}

// TakeChanges returns and clears the pending changes.
func (c *Court) TakeChanges() Changes {
	if len(c.changedCases) == 0 {
		return Changes{}
	}
	changes := Changes{Events: c.events, CaseIDs: slices.Sorted(maps.Keys(c.changedCases))}
	c.events, c.changedCases = nil, map[protocol.CaseID]struct{}{}
	return changes
}

// GetCase returns an open case, or nil. The caller must not modify it, and must copy it to keep it.
func (c *Court) GetCase(caseID protocol.CaseID) *apiv1.Case { return c.cases[caseID] }

// ListCases returns the open cases by ascending ID, under the same terms as GetCase.
func (c *Court) ListCases() []*apiv1.Case {
	return selectCases(c.cases, func(*apiv1.Case) bool { return true })
}

// ListCasesOfRelay returns the open cases that ListParticipants names the relay in.
func (c *Court) ListCasesOfRelay(relayID protocol.RelayID) []*apiv1.Case {
	return selectCases(c.cases, func(openCase *apiv1.Case) bool {
		return openCase.AccusedId == uint32(relayID) || findFlag(openCase, relayID) != nil ||
			slices.Contains(GetCurrentPanel(openCase).GetSeats(), uint32(relayID))
	})
}

// GetOpenCaseCount returns the number of open cases.
func (c *Court) GetOpenCaseCount() int { return len(c.cases) }

// GetTreasury returns the forfeited deposits, bonds and slashed stake that were not paid out. It is part of the money supply.
func (c *Court) GetTreasury() protocol.Amount { return c.treasury }

// GetAuditBudget returns the audit messages that flags and panels have reserved or spent, and the limit.
func (c *Court) GetAuditBudget() (committed, limit uint64) { return c.policy.getBudget() }

// indexCase files a case whose status, flags or evidence changed.
func (c *Court) indexCase(changed *apiv1.Case) {
	isOpen := changed.Status != apiv1.CaseStatus_CASE_STATUS_CLOSED
	if isOpen && len(changed.Panels) == 0 && !hasEvidence(changed) && changed.PreviousCaseId == 0 && !changed.IsInterrupted {
		c.flagQueue.putCase(changed)
		return
	}
	c.flagQueue.removeCase(changed)
	if isOpen {
		c.activeCases[protocol.CaseID(changed.Id)] = changed
	} else {
		delete(c.activeCases, protocol.CaseID(changed.Id))
	}
}

// selectCases returns the cases that satisfy predicate, by ascending ID.
func selectCases(cases map[protocol.CaseID]*apiv1.Case, predicate func(*apiv1.Case) bool) []*apiv1.Case {
	var selected []*apiv1.Case
	for _, openCase := range cases {
		if predicate(openCase) {
			selected = append(selected, openCase)
		}
	}
	slices.SortFunc(selected, compareCaseIDs)
	return selected
}

func (c *Court) markChanged(changed *apiv1.Case) {
	c.changedCases[protocol.CaseID(changed.Id)] = struct{}{}
}

func (c *Court) emitEvent(changed *apiv1.Case, event *apiv1.Event) {
	event.TimeMs = int64(c.now)
	c.events = append(c.events, event)
	c.markChanged(changed)
}
