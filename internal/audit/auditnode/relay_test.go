package auditnode

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
)

func TestOnlyTheDaemonAtTheRegisteredAddressAnnouncesARestart(t *testing.T) {
	snapshot := &view.Snapshot{Relay: &apiv1.Relay{OpenCaseId: 1}, Cases: map[protocol.CaseID]*apiv1.Case{1: {
		Id: 1, RulesVersion: 4, Status: apiv1.CaseStatus_CASE_STATUS_VOTING, Panels: []*apiv1.Panel{{Task: apiv1.PanelTask_PANEL_TASK_SAMPLE}},
	}}}
	for _, hasOtherDaemon := range []bool{false, true} {
		tested := &auditor{Config: Config{HasOtherDaemon: func(context.Context, *apiv1.Relay) bool { return hasOtherDaemon }}}
		require.Equal(t, !hasOtherDaemon, tested.newRestartAnnouncement(t.Context(), snapshot).GetAnnouncesRestart())
	}
}
