package verifier_test

import (
	"bufio"
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/verifier"
)

// readFixture returns a file that a release wrote. Never rewrite one.
func readFixture(t *testing.T, name string) []byte {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return content
}

func verifyFixture(t *testing.T, export []byte) *verifier.Report {
	report, err := verifier.Verify(t.Context(), bytes.NewReader(export), verifier.Options{})
	require.NoError(t, err, "released rules must not change")
	return report
}

func TestVersion1FixtureVerifiesWithCaveats(t *testing.T) {
	report := verifyFixture(t, readFixture(t, "v1.export"))
	require.EqualValues(t, 1, report.RulesVersion)
	require.False(t, report.IsAuthenticated)
	require.Len(t, report.Caveats, 2)
}

func TestVersion2FixtureVerifies(t *testing.T) {
	requireCompleteReport(t, verifyFixture(t, readFixture(t, "v2.export")), 2)
}

// The second release restored a backup that directly followed a repeated transfer, and then wrote this export.
func TestVersion2FixtureWithoutARepeatsFeeVerifiesWithACaveat(t *testing.T) {
	report := verifyFixture(t, readFixture(t, "omitted-fee-v2.export"))
	require.True(t, report.IsAuthenticated)
	require.Contains(t, report.Caveats[len(report.Caveats)-1], "does not list the fees of 1 repeated")
}

func TestVersion3FixtureVerifies(t *testing.T) {
	requireCompleteReport(t, verifyFixture(t, readFixture(t, "v3.export")), 3)
}

func TestNewestRulesVerify(t *testing.T) {
	encoded, _ := parseExport(t, runSmallLedger(t)).encode()
	requireCompleteReport(t, verifyFixture(t, encoded), state.MaxRulesVersion)
}

func requireCompleteReport(t *testing.T, report *verifier.Report, rulesVersion uint32) {
	require.Equal(t, rulesVersion, report.RulesVersion)
	require.True(t, report.IsAuthenticated)
	require.Empty(t, report.Caveats)
	require.Positive(t, report.EjectionCount)
	require.Positive(t, report.TotalPaid)
}

// The history has an activation, a restore and a change of members. The snapshot is from the seal of that change's handover.
func TestUpgradedFixtureReplaysToItsSnapshotAndContinues(t *testing.T) {
	builder := startHistory(t, 1)
	builder.activateRules2(1, 2)
	builder.startLineage()
	builder.changeMembers(4, 3, 1, 2)
	builder.generateKey(1, 4)
	require.NoError(t, builder.sealRound(roundMs))
	encodeSnapshot := func() []byte {
		var encoded bytes.Buffer
		require.NoError(t, builder.CaptureSnapshot().Write(&encoded))
		return encoded.Bytes()
	}
	snapshot := readFixture(t, "upgraded-v2.snapshot")
	builder.revealRounds(builder.newThresholdSigner(builder.GetBeaconState().Active, 1, 2))
	export := readFixture(t, "upgraded-v2.export")
	require.True(t, verifyFixture(t, export).IsAuthenticated)

	reader := bytes.NewReader(export)
	header, err := history.ReadExportHeader(reader)
	require.NoError(t, err)
	builder.records = nil
	for index := range header.Checkpoint.RecordCount {
		record, err := history.ReadFrame(reader, index)
		require.NoError(t, err)
		builder.records = append(builder.records, record)
	}
	builder = builder.forkHistory()
	replayed := encodeSnapshot()

	builder.Machine, err = machine.ReadSnapshot(header.Genesis, nil, bufio.NewReader(bytes.NewReader(snapshot)))
	require.NoError(t, err)
	require.Equal(t, snapshot, encodeSnapshot())
	builder.GetState().SetDeferredFees(nil) // The fixture predates that field.
	require.Equal(t, replayed, encodeSnapshot())
	builder.revealRounds(builder.newThresholdSigner(builder.GetBeaconState().Active, 2, 3))
	builder.runRound(2, 4)
	require.Equal(t, []uint64{1, 2, 4}, builder.requireAuthenticated(nil).KeyHolderIDs)
}
