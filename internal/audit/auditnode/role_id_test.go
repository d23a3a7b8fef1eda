package auditnode

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
)

func TestCoresRestartWhenARestoreChangesTheRelayID(t *testing.T) {
	snapshots := []*view.Snapshot{{}, {Relay: &apiv1.Relay{Id: 7}}, {}, {Relay: &apiv1.Relay{Id: 7}}, {}, {Relay: &apiv1.Relay{Id: 6}}}
	// Each run appends its ID at its start and at its end.
	var runIDs []uint32
	runForCurrentID(t.Context(), slices.Values(snapshots), getRelayID, func(ctx context.Context, id uint32) {
		runIDs = append(runIDs, id)
		<-ctx.Done()
		runIDs = append(runIDs, id)
	})
	require.Equal(t, []uint32{7, 7, 6, 6}, runIDs)
}
