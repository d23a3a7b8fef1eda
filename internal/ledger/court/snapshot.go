package court

import (
	"fmt"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/sortition"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Snapshot returns a copy of the court's state. Equal states give equal encodings. Pending changes and effects are not included.
func (c *Court) Snapshot() *apiv1.CourtSnapshot {
	snapshot := &apiv1.CourtSnapshot{
		TimeMs:       int64(c.now),
		SealedRound:  uint64(c.sealedRound),
		LastCaseId:   uint64(c.lastCaseID),
		Treasury:     uint64(c.treasury),
		OpenCases:    c.ListCases(),
		RulesVersion: c.rulesVersion,
		OwedSeatFees: c.owedFees,
	}
	c.policy.saveState(snapshot)
	for _, pool := range c.pools {
		snapshot.Memberships = append(snapshot.Memberships, pool.GetMembership())
	}
	for _, relayID := range slices.Sorted(maps.Keys(c.records)) {
		snapshot.Records = append(snapshot.Records, c.records[relayID])
	}
	return snapshot.CloneVT()
}

// Restore returns the court that snapshot was taken from. It does not call ledger.
func Restore(parameters *apiv1.Parameters, ledger Ledger, snapshot *apiv1.CourtSnapshot) (*Court, error) {
	snapshot = snapshot.CloneVT()
	c := New(parameters, ledger)
	c.rulesVersion, c.owedFees = snapshot.GetRulesVersion(), snapshot.GetOwedSeatFees()
	c.now, c.sealedRound = protocol.Timestamp(snapshot.GetTimeMs()), protocol.Round(snapshot.GetSealedRound())
	c.lastCaseID, c.treasury = protocol.CaseID(snapshot.GetLastCaseId()), protocol.Amount(snapshot.GetTreasury())
	for _, membership := range snapshot.GetMemberships() {
		pool, err := sortition.NewPool(membership)
		if err != nil {
			return nil, fmt.Errorf("court snapshot: %w", err)
		}
		c.pools = append(c.pools, pool)
	}
	for _, record := range snapshot.GetRecords() {
		c.records[protocol.RelayID(record.RelayId)] = record
	}
	for _, openCase := range snapshot.GetOpenCases() {
		if err := c.restoreCase(openCase); err != nil {
			return nil, fmt.Errorf("court snapshot: case %d: %w", openCase.Id, err)
		}
	}
	if c.rulesVersion >= 4 {
		c.policy = &rules4{&rules2{Court: c}}
	} else if snapshot.GetPanelBudget() != nil {
		c.policy = &rules2{Court: c}
	}
	if err := c.policy.restoreState(snapshot); err != nil {
		return nil, fmt.Errorf("court snapshot: %w", err)
	}
	return c, nil
}

func (c *Court) restoreCase(openCase *apiv1.Case) error {
	if hasLivePanel(openCase) {
		panel := GetCurrentPanel(openCase)
		if class := panel.GetAdmissionClass(); class < classEvidence || class > classReview {
			return fmt.Errorf("status is %v, and the current panel has admission class %v", openCase.Status, class)
		}
		if openCase.Status == apiv1.CaseStatus_CASE_STATUS_DRAWING && c.findPool(panel.MembershipEpoch) == nil {
			return fmt.Errorf("the membership of epoch %d is missing", panel.MembershipEpoch)
		}
	}
	for _, flag := range openCase.Flags {
		c.backedCaseCount[protocol.RelayID(flag.FlaggerId)]++
	}
	c.cases[protocol.CaseID(openCase.Id)] = openCase
	c.caseByAccused[protocol.RelayID(openCase.AccusedId)] = openCase
	c.indexCase(openCase)
	return nil
}
