package court_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
)

func TestExplanationNamesTheDowntimeOfAnEarlierJury(t *testing.T) {
	for _, verdict := range []apiv1.Verdict{apiv1.Verdict_VERDICT_ACQUITTED, apiv1.Verdict_VERDICT_EXPIRED} {
		record := &apiv1.Case{Verdict: verdict, Panels: []*apiv1.Panel{{}, {}}}
		require.Contains(t, court.ExplainCase(record), "nothing")
		record.Panels[0].Downtime = &apiv1.DowntimePeriod{DownMs: 1}
		require.NotContains(t, court.ExplainCase(record), "nothing")
	}
}
