package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// checkRecordWait files a record while the jury in the follow-up window votes, and returns an error unless a jury is drawn for it.
func checkRecordWait(t *testing.T, isDeclaredLoss bool) error {
	n := launchCourtNetwork(t)
	n.startFault(n.accusedID, relayFault{downPercent: 10})
	n.accuseOfDowntime(n.accusedID)
	getPanel := func() *apiv1.Panel { return court.GetCurrentPanel(n.getOpenCase()) }
	for end := n.GetTime().Add(2 * epochLength); getPanel().GetKind() != apiv1.PanelKind_PANEL_KIND_FOLLOW_UP_JURY || len(getPanel().Seats) == 0; n.runAudits(time.Second) {
		require.Less(t, n.GetTime(), end, "the case has no follow-up jury")
	}
	var downtime *apiv1.DowntimePeriod
	if isDeclaredLoss {
		downtime = &apiv1.DowntimePeriod{StartedAtMs: int64(n.GetTime().Add(-epochLength / 2)), EndedAtMs: int64(n.GetTime()), DownMs: 1000}
	}
	panelCount := len(n.getOpenCase().Panels)
	require.Empty(t, n.submitRecord(n.accusedID, downtime).RejectionCode)
	n.AdvanceTime(epochLength / 5)
	if len(n.listVerdicts()) == 0 && len(n.getOpenCase().Panels) == panelCount {
		return fmt.Errorf("the record has no jury after %v", epochLength/5)
	}
	return nil
}

func TestRecordGetsAJuryDuringAFollowUp(t *testing.T) {
	require.NoError(t, checkRecordWait(t, false))
	expectedfailure.Require(t, "record-waits-behind-follow-up-jury", checkRecordWait(t, true), "the record has no jury")
}
