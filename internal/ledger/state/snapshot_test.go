package state_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/ledger/state/statepb"
)

func getFixturePaths(version int) (genesisPath, snapshotPath string) {
	return fmt.Sprintf("testdata/genesis-v%d.json", version), fmt.Sprintf("testdata/snapshot-v%d.bin", version)
}

// createSnapshot repeats the history of the fixtures under the newest rules.
func createSnapshot(t *testing.T) (*apiv1.Genesis, []byte) {
	network := launchNetwork(t, 8, largeStake, newOrder("quotes", 5, 500, 5000), newOrder("scores", 9, 70, 100))
	network.AdvanceEpochs(1)
	network.Silent[2] = true
	network.AdvanceTime(time.Minute)
	network.MustSubmit(owner, &apiv1.SetMaintenance{RelayId: 1, Enabled: true})
	network.MustSubmit(service, newSentinelRecord(3))
	network.MustSubmit(publisher, &apiv1.ReportPublishRates{})
	runLedgerOutage(network, time.Minute)
	network.MustSubmit(publisher, newServiceReport(4, 0, network.GetTime()))
	network.CreateStreams(newOrder("pending", 2, 10, 100))
	network.Seal(network.GetTime())
	return network.GetGenesis(), writeSnapshot(t, network)
}

func readFixtures(t require.TestingT, version int) (*apiv1.Genesis, []byte) {
	genesisFixture, snapshotFixture := getFixturePaths(version)
	encoded, err := os.ReadFile(genesisFixture)
	require.NoError(t, err)
	initial, err := genesis.Decode(encoded)
	require.NoError(t, err)
	snapshot, err := os.ReadFile(snapshotFixture)
	require.NoError(t, err)
	return initial, snapshot
}

func TestVersion1SnapshotOpens(t *testing.T) { checkSnapshotFixture(t, 1) }

func TestVersion2SnapshotOpens(t *testing.T) { checkSnapshotFixture(t, 2) }

func TestVersion3SnapshotOpens(t *testing.T) { checkSnapshotFixture(t, 3) }

func TestVersion4SnapshotOpens(t *testing.T) { checkSnapshotFixture(t, 4) }

// Version 5 is unreleased, so its snapshot has no fixture.
func TestVersion5SnapshotOpens(t *testing.T) {
	initial, snapshot := createSnapshot(t)
	checkSnapshot(t, 5, initial, snapshot)
}

func checkSnapshotFixture(t *testing.T, version int) {
	initial, snapshot := readFixtures(t, version)
	checkSnapshot(t, version, initial, snapshot)
}

func checkSnapshot(t *testing.T, version int, initial *apiv1.Genesis, snapshot []byte) {
	reader := bytes.NewBuffer(append(bytes.Clone(snapshot), "trailer"...))
	restored, err := state.ReadSnapshot(initial, reader)
	require.NoError(t, err)
	require.Equal(t, "trailer", reader.String())
	require.EqualValues(t, 4500, restored.GetStream(1).Deposit)
	require.EqualValues(t, version, restored.GetRulesVersion())
	require.True(t, restored.GetRelay(2).Absent)
	require.EqualValues(t, 3, restored.GetCase(1).AccusedId)
	var rewritten bytes.Buffer
	require.NoError(t, restored.WriteSnapshot(&rewritten))
	require.Equal(t, snapshot, rewritten.Bytes())
}

// alterSnapshot passes each record of snapshot through alter.
func alterSnapshot(t *testing.T, snapshot []byte, alter func(*statepb.SnapshotRecord)) (altered []byte) {
	for len(snapshot) > 0 {
		end := 4 + binary.BigEndian.Uint32(snapshot)
		record := new(statepb.SnapshotRecord)
		require.NoError(t, record.UnmarshalVT(snapshot[4:end]))
		alter(record)
		encoded, _ := record.MarshalVT()
		altered, snapshot = append(binary.BigEndian.AppendUint32(altered, uint32(len(encoded))), encoded...), snapshot[end:]
	}
	return altered
}

func TestInvalidSnapshotIsRefused(t *testing.T) {
	initial, snapshot := createSnapshot(t)
	for expected, alter := range map[string]func(*statepb.SnapshotRecord){
		"format_version is 6": func(r *statepb.SnapshotRecord) {
			if preamble := r.GetPreamble(); preamble != nil {
				preamble.FormatVersion = 6
			}
		},
		"genesis supply is": func(r *statepb.SnapshotRecord) {
			if account := r.GetAccount(); account != nil {
				account.Balance++
			}
		},
		"do not add up to total_funded": func(r *statepb.SnapshotRecord) {
			if stream := r.GetStream(); stream != nil {
				stream.Record.TotalPaid++
			}
		},
		"listed twice": func(r *statepb.SnapshotRecord) {
			if stream := r.GetStream(); stream != nil {
				stream.Record.RelayIds[0], stream.Record.RelayIds[1] = 4, 4
			}
		},
		"locked_deposits is 1": func(r *statepb.SnapshotRecord) {
			if relay := r.GetRelay(); relay != nil {
				relay.Record.LockedDeposits = 1
			}
		},
	} {
		_, err := state.ReadSnapshot(initial, bytes.NewReader(alterSnapshot(t, snapshot, alter)))
		require.ErrorContains(t, err, expected)
	}
	_, err := state.ReadSnapshot(initial, bytes.NewReader(snapshot[:len(snapshot)-1]))
	require.ErrorContains(t, err, "EOF")
	initial.Name = "another network"
	_, err = state.ReadSnapshot(initial, bytes.NewReader(snapshot))
	require.ErrorContains(t, err, "network ID")
}

func FuzzReadSnapshot(f *testing.F) {
	initial, snapshot := readFixtures(f, 3)
	f.Add(snapshot)
	f.Fuzz(func(_ *testing.T, encoded []byte) {
		if restored, err := state.ReadSnapshot(initial, bytes.NewReader(encoded)); err == nil {
			restored.GetHash()
		}
	})
}
