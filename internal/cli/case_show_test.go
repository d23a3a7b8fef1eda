package cli

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
)

func TestCaseSummaryStatesWhatEachPartyLost(t *testing.T) {
	for expected, record := range map[string]*apiv1.Case{
		`"deposit":50,"forfeited":5,"reward":0`:  {Verdict: apiv1.Verdict_VERDICT_EXPIRED},
		`"deposit":50,"forfeited":0,"reward":0`:  {Verdict: apiv1.Verdict_VERDICT_EXPIRED, RulesVersion: 2, IsInterrupted: true},
		`"deposit":50,"forfeited":50,"reward":0`: {Verdict: apiv1.Verdict_VERDICT_DISMISSED, Panels: []*apiv1.Panel{{}}},
		`"total_forfeited":0`:                    {Verdict: apiv1.Verdict_VERDICT_ACQUITTED, Panels: []*apiv1.Panel{{}}},
		`"total_forfeited":4524`:                 {Verdict: apiv1.Verdict_VERDICT_EJECTED, Panels: []*apiv1.Panel{{}}, ForfeitedBond: 42},
	} {
		record.Status, record.Flags = apiv1.CaseStatus_CASE_STATUS_CLOSED, []*apiv1.Flag{{FlaggerId: 1, Deposit: 50}}
		file := &caseFile{record: record, accused: &apiv1.Relay{ForfeitedPay: 4482}, parameters: court.NewDefaultParameters(1000)}
		encoded, err := json.Marshal(file.summarizeCase())
		require.NoError(t, err)
		require.Contains(t, string(encoded), expected)
	}
}
