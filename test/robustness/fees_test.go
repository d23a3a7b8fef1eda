package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/test/robustness/cluster"
)

func TestLoggedUnpaidFeeIsAViolation(t *testing.T) {
	network, err := cluster.New("", filepath.Join(t.TempDir(), "network"))
	require.NoError(t, err)
	defer network.Close()
	for _, code := range []apiv1.RejectionCode{apiv1.RejectionCode_REJECTION_CODE_CONFLICT, apiv1.RejectionCode_REJECTION_CODE_FEE_UNPAID} {
		rejection := &client.RejectionError{Code: code}
		require.NoError(t, os.WriteFile(network.NewProcess(code.String()).GetLogPath(), []byte(rejection.Error()), 0o600))
	}
	r := &run{options: options{progress: t.Output()}, Cluster: network}
	require.NoError(t, r.checkLogsForUnpaidFees())
	require.Len(t, r.history.Failures, 1)
	require.Equal(t, "fees", r.history.Failures[0].Check)
}
