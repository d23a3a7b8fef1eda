package relaynode

import (
	"bytes"
	"context"
	"log/slog"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func TestCaseThatClosedWhileDisconnectedLogsItsOwnVerdict(t *testing.T) {
	newClosedCase := func(id protocol.CaseID) *apiv1.Case {
		return &apiv1.Case{Id: uint64(id), AccusedId: 7, Status: apiv1.CaseStatus_CASE_STATUS_CLOSED}
	}
	var output bytes.Buffer
	standing := standingLog{
		logger:        slog.New(slog.NewTextHandler(&output, nil)),
		getStatistics: func() relay.Statistics { return relay.Statistics{} },
		getCase:       func(_ context.Context, id protocol.CaseID) (*apiv1.Case, error) { return newClosedCase(id), nil },
	}
	for _, openCases := range []map[protocol.CaseID]*apiv1.Case{nil, {2: {Id: 2, AccusedId: 7}}, nil, nil} {
		standing.logChanges(t.Context(), &view.Snapshot{Relay: &apiv1.Relay{Id: 7}, Cases: openCases, ClosedCases: []*apiv1.Case{newClosedCase(1)}})
		standing.queries.Wait()
	}
	require.Equal(t, []string{`closed" case_id=1`, `open" case_id=2`, `closed" case_id=2`},
		regexp.MustCompile(`\w+" case_id=\d+`).FindAllString(output.String(), -1))
}
