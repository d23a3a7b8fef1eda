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

func TestOnlyTheLastReportOfAReplacedKeyMayLackItsFee(t *testing.T) {
	const unpaid, lastReport = "(fee_unpaid)\n", lastReportWarning + " (fee_unpaid)\n"
	for _, test := range []struct {
		before, during, after string
		failureCount          int
	}{{"started\n", lastReport, "", 0}, {lastReport, "exited\n", "", 1}, {"", "exited\n", lastReport, 1}, {"", unpaid, "", 1}} {
		network, err := cluster.New("", filepath.Join(t.TempDir(), "network"))
		require.NoError(t, err)
		t.Cleanup(network.Close)
		r, publisher := &run{options: options{progress: t.Output()}, Cluster: network}, network.NewProcess("publisher")
		writeLog := func(content string) { require.NoError(t, os.WriteFile(publisher.GetLogPath(), []byte(content), 0o600)) }
		writeLog(test.before)
		end := r.startKeyReplacement(publisher)
		writeLog(test.before + test.during)
		end()
		writeLog(test.before + test.during + test.after)
		require.NoError(t, r.checkLogsForUnpaidFees())
		require.Len(t, r.history.Failures, test.failureCount, "%+v", test)
	}
}
