package verifier_test

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine/machinetest"
	"github.com/streamjury/streamjury/verifier"
)

func runSmallLedger(t testing.TB) *machinetest.Ledger {
	ledger := machinetest.NewLedger(t, 10*time.Second, vfs.NewMem(), "/history")
	runWorkload(t, ledger, workloadConfig{
		relayCount: 30, streamCount: 20, publisherCount: 2, epochCount: 2, falseFlagsPerEpoch: 3, droppersPerEpoch: 2, leaversPerEpoch: 1,
	})
	return ledger
}

// parsedExport lets a test alter an export and still write valid checksums, as a forger would.
type parsedExport struct {
	t       testing.TB
	header  *apiv1.ExportHeader
	records [][]byte
}

func parseExport(t testing.TB, ledger *machinetest.Ledger) *parsedExport {
	var encoded bytes.Buffer
	ledger.WriteExport(&encoded)
	header, err := history.ReadExportHeader(&encoded)
	require.NoError(t, err)
	export := &parsedExport{t: t, header: header}
	for index := range header.Checkpoint.RecordCount {
		record, err := history.ReadFrame(&encoded, index)
		require.NoError(t, err)
		export.records = append(export.records, record)
	}
	return export
}

// encode also returns the end offset of the header and of each record.
func (e *parsedExport) encode() (encoded []byte, endOffsets []int) {
	var header bytes.Buffer
	require.NoError(e.t, history.WriteExportHeader(&header, e.header))
	encoded, endOffsets = header.Bytes(), []int{header.Len()}
	for index, record := range e.records {
		encoded = history.AppendFrame(encoded, uint64(index), record)
		endOffsets = append(endOffsets, len(encoded))
	}
	return encoded, endOffsets
}

// alterRecord rewrites the first record from startIndex for which alter returns true, and returns its index.
func (e *parsedExport) alterRecord(startIndex int, alter func(*apiv1.Entry, *apiv1.Outcome) bool) int {
	for index := startIndex; ; index++ {
		entry, outcome, err := history.DecodeRecord(e.records[index])
		require.NoError(e.t, err)
		if alter(entry, outcome) {
			e.records[index] = marshalMessage(e.t, &apiv1.HistoryRecord{Entry: marshalMessage(e.t, entry), Outcome: marshalMessage(e.t, outcome)})
			return index
		}
	}
}

func (e *parsedExport) alterEvent(alter func(*apiv1.Event) bool) int {
	return e.alterRecord(0, func(_ *apiv1.Entry, outcome *apiv1.Outcome) bool { return slices.ContainsFunc(outcome.Events, alter) })
}

func marshalMessage(t testing.TB, message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	require.NoError(t, err)
	return encoded
}

func requireRecordError(t *testing.T, encoded []byte) *verifier.RecordError {
	report, err := verifier.Verify(t.Context(), bytes.NewReader(encoded), verifier.Options{})
	require.Nil(t, report)
	var recordError *verifier.RecordError
	require.ErrorAs(t, err, &recordError)
	return recordError
}

func TestGenuineExportVerifies(t *testing.T) {
	ledger := runSmallLedger(t)
	encoded, _ := parseExport(t, ledger).encode()
	var lastProgress verifier.Progress
	var totalPaid uint64
	report, err := verifier.Verify(t.Context(), bytes.NewReader(encoded), verifier.Options{
		GenesisHash: ledger.GetMachine().GetState().GetNetworkID(),
		OnProgress:  func(progress verifier.Progress) { lastProgress = progress },
		OnEvent:     func(_ uint64, event *apiv1.Event) { totalPaid += event.GetEpochSettled().GetTotalPaid() },
	})
	require.NoError(t, err)
	checkpoint := ledger.GetMachine().GetCheckpoint()
	require.Equal(t, checkpoint.RootHash, report.LastCheckpoint.RootHash[:])
	require.Equal(t, verifier.Progress{RecordCount: checkpoint.RecordCount, TotalRecordCount: checkpoint.RecordCount, LedgerTime: report.LastCheckpoint.Time}, lastProgress)
	require.EqualValues(t, 2, report.SettledEpochCount)
	require.Positive(t, report.EjectionCount)
	require.Positive(t, totalPaid)
	require.Equal(t, totalPaid, report.TotalPaid)

	proof, err := ledger.GetHistory().ProveInclusion(2, checkpoint)
	require.NoError(t, err)
	entry, _, err := verifier.VerifyInclusion(report.GenesisHash, report.BeaconPublicKey, proof)
	require.NoError(t, err)
	require.NotNil(t, entry.GetTransaction())
	_, _, err = verifier.VerifyInclusion(verifier.Hash{1}, report.BeaconPublicKey, proof)
	require.ErrorContains(t, err, "invalid threshold signature")

	_, err = verifier.Verify(t.Context(), bytes.NewReader(encoded), verifier.Options{GenesisHash: verifier.Hash{1}})
	require.ErrorIs(t, err, verifier.ErrWrongNetwork)
	ctx, cancel := context.WithCancel(t.Context())
	_, err = verifier.Verify(ctx, bytes.NewReader(encoded), verifier.Options{OnEvent: func(uint64, *apiv1.Event) { cancel() }})
	require.ErrorIs(t, err, context.Canceled)
}

func TestDamagedOrTruncatedExportNamesTheRecord(t *testing.T) {
	export := parseExport(t, runSmallLedger(t))
	encoded, endOffsets := export.encode()
	lastIndex := len(export.records) - 1
	for _, index := range []int{0, 1, 40, lastIndex / 2, lastIndex} {
		start, end := endOffsets[index], endOffsets[index+1]
		inputs := [][]byte{encoded[:start], encoded[:end-1], slices.Concat(encoded[:start], encoded[end:])}
		for _, offset := range []int{start, start + 2, (start + end) / 2, end - 1} {
			inputs = append(inputs, slices.Clone(encoded))
			inputs[len(inputs)-1][offset] ^= 0x10
		}
		for _, input := range inputs {
			require.ErrorContains(t, requireRecordError(t, input), fmt.Sprintf("first bad record is record %d: ", index))
		}
	}
	require.ErrorContains(t, requireRecordError(t, append(encoded, 0)), "data follows")

	for expectedError, input := range map[string][]byte{
		"truncated":           nil,
		"not a ledger export": []byte(`{"format_version": 1, "name": "test"}`),
		`export format is`:    bytes.Replace(encoded, []byte("export v1"), []byte("export v2"), 1),
		"checksum":            bytes.Replace(encoded, []byte("test"), []byte("best"), 1),
	} {
		_, err := verifier.Verify(t.Context(), bytes.NewReader(input), verifier.Options{})
		require.ErrorIs(t, err, verifier.ErrInvalidHeader)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestForgedExportNamesTheRecord(t *testing.T) {
	genuine := parseExport(t, runSmallLedger(t))
	alterEntry := func(export *parsedExport, startIndex int, alter func(*apiv1.Entry) bool) int {
		return export.alterRecord(startIndex, func(entry *apiv1.Entry, _ *apiv1.Outcome) bool { return alter(entry) })
	}
	tests := []struct {
		name, expectedError string
		// isRange is true when only a round's signature can expose the forgery.
		isRange bool
		forge   func(*parsedExport) (index int)
	}{
		{"payout", `epoch_settled.payments\[3\].amount is \d+, recomputed \d+`, false, func(export *parsedExport) int {
			return export.alterEvent(func(event *apiv1.Event) bool {
				if settlement := event.GetEpochSettled(); settlement != nil {
					settlement.Payments[3].Amount++
				}
				return event.GetEpochSettled() != nil
			})
		}},
		{"jury seat", `panel_drawn.panels\[0\].seats\[4\]`, false, func(export *parsedExport) int {
			return export.alterEvent(func(event *apiv1.Event) bool {
				if drawn := event.GetPanelDrawn(); drawn != nil {
					drawn.Panels[0].Seats[4]++
				}
				return event.GetPanelDrawn() != nil
			})
		}},
		{"verdict", `case_closed.verdict`, false, func(export *parsedExport) int {
			return export.alterEvent(func(event *apiv1.Event) bool {
				if closed := event.GetCaseClosed(); closed != nil {
					closed.Verdict++
				}
				return event.GetCaseClosed() != nil
			})
		}},
		{"transaction signature", `forged: transaction .*signature`, false, func(export *parsedExport) int {
			return alterEntry(export, 100, func(entry *apiv1.Entry) bool {
				if signed := entry.GetTransaction(); signed != nil {
					signed.Signature[0] ^= 1
				}
				return entry.GetTransaction() != nil
			})
		}},
		{"randomness", `beacon round 1 does not sign`, true, func(export *parsedExport) int {
			return alterEntry(export, 0, func(entry *apiv1.Entry) bool {
				if reveal := entry.GetRevealRound(); reveal != nil {
					reveal.Signature = export.header.Checkpoint.Signature
				}
				return entry.GetRevealRound() != nil
			})
		}},
		{"genesis", `key generation step of member 1 has an invalid signature`, false, func(export *parsedExport) int {
			export.header.Genesis.Accounts[0].Balance++
			return 0
		}},
		{"repeated transaction", `already applied`, false, func(export *parsedExport) int {
			export.records[4] = export.records[3]
			return 4
		}},
		{"presence report", `sightings has member_id 2`, false, func(export *parsedExport) int {
			return alterEntry(export, 100, func(entry *apiv1.Entry) bool {
				if presence := entry.GetSightings(); presence != nil {
					presence.MemberId++
				}
				return entry.GetSightings() != nil
			})
		}},
		{"last signature", `beacon round \d+ does not sign`, true, func(export *parsedExport) int {
			export.header.Checkpoint.Signature[9] ^= 1
			return len(export.records) - 1
		}},
		{"last time", `checkpoint.time_ms`, true, func(export *parsedExport) int {
			export.header.Checkpoint.TimeMs++
			return len(export.records) - 1
		}},
		{"shortened with its header", `does not seal round`, false, func(export *parsedExport) int {
			export.header.Checkpoint.RecordCount, export.records = 10, export.records[:10]
			return 9
		}},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			export := &parsedExport{t: t, header: genuine.header.CloneVT(), records: slices.Clone(genuine.records)}
			index := uint64(test.forge(export))
			encoded, _ := export.encode()
			recordError := requireRecordError(t, encoded)
			require.Regexp(t, test.expectedError, recordError.Error())
			require.Equal(t, test.isRange, recordError.LastIndex > recordError.Index)
			require.LessOrEqual(t, recordError.Index, index)
			require.GreaterOrEqual(t, recordError.LastIndex, index)
			require.Less(t, recordError.LastIndex-recordError.Index, uint64(50)) // The first round has 40 records.
		})
	}
}

func FuzzVerify(f *testing.F) {
	ledger := machinetest.NewLedger(f, time.Minute, vfs.NewMem(), "/history")
	ledger.RunRound()
	ledger.RunRound()
	genuine := parseExport(f, ledger)
	for index, record := range genuine.records {
		f.Add(uint(index), record)
	}
	f.Add(uint(len(genuine.records)), marshalMessage(f, genuine.header))
	f.Fuzz(func(t *testing.T, index uint, replacement []byte) {
		export := &parsedExport{t: t, header: genuine.header, records: slices.Clone(genuine.records)}
		if index < uint(len(export.records)) {
			export.records[index] = replacement
		} else if export.header = (&apiv1.ExportHeader{}); export.header.UnmarshalVT(replacement) != nil {
			return
		}
		encoded, _ := export.encode()
		_, err := verifier.Verify(t.Context(), bytes.NewReader(encoded), verifier.Options{})
		isGenuine := slices.EqualFunc(export.records, genuine.records, bytes.Equal) &&
			export.header.Genesis.EqualVT(genuine.header.Genesis) && export.header.Checkpoint.EqualVT(genuine.header.Checkpoint)
		require.Equal(t, isGenuine, err == nil, "error: %v", err)
	})
}
