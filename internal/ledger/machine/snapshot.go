package machine

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/state"
)

const snapshotFormatVersion = 1

// Snapshot is the whole state at one moment. Later calls of Apply do not modify it.
type Snapshot struct {
	Header *apiv1.MachineSnapshot
	state  *state.Snapshot
}

// CaptureSnapshot leaves most of the encoding to Snapshot.Write, which may run beside Apply.
func (m *Machine) CaptureSnapshot() Snapshot {
	network := m.state.GetNetworkID()
	return Snapshot{state: m.state.CaptureSnapshot(), Header: &apiv1.MachineSnapshot{
		FormatVersion:       snapshotFormatVersion,
		NetworkId:           network[:],
		Beacon:              m.beaconState,
		RecordCount:         m.tree.GetRecordCount(),
		SubtreeHashes:       m.tree.GetSubtreeHashes(),
		UnsignedCheckpoints: m.unsignedCheckpoints,
		SignedCheckpoint:    m.signedCheckpoint,
		Lineages:            m.lineages,
		MemberAdditions:     m.memberAdditions,
	}}
}

// Write writes the length-delimited header and then the ledger state. Equal machines give equal bytes.
func (s Snapshot) Write(writer io.Writer) error {
	if _, err := protodelim.MarshalTo(writer, s.Header); err != nil {
		return err
	}
	return s.state.Write(writer)
}

// ReadSnapshot restores what Snapshot.Write wrote, and reads nothing past its end. curve is as in New.
func ReadSnapshot(genesis *apiv1.Genesis, curve beacon.Curve, reader *bufio.Reader) (*Machine, error) {
	snapshot := &apiv1.MachineSnapshot{}
	if err := protodelim.UnmarshalFrom(reader, snapshot); err != nil {
		return nil, fmt.Errorf("read snapshot header: %w", err)
	}
	if snapshot.FormatVersion != snapshotFormatVersion {
		return nil, fmt.Errorf("snapshot format_version is %d, expected %d", snapshot.FormatVersion, snapshotFormatVersion)
	}
	ledgerState, err := state.ReadSnapshot(genesis, reader)
	if err != nil {
		return nil, fmt.Errorf("decode ledger state: %w", err)
	}
	network := ledgerState.GetNetworkID()
	if !bytes.Equal(snapshot.NetworkId, network[:]) {
		return nil, fmt.Errorf("snapshot belongs to network %x, expected %v", snapshot.NetworkId, network)
	}
	tree, err := history.NewTree(snapshot.RecordCount, snapshot.SubtreeHashes)
	if err != nil {
		return nil, fmt.Errorf("decode history tree: %w", err)
	}
	if len(beacon.ListParticipants(snapshot.Beacon)) == 0 {
		return nil, fmt.Errorf("snapshot of %d records has no beacon state", snapshot.RecordCount)
	}
	return &Machine{
		scheme:              beacon.NewScheme(network, curve),
		state:               ledgerState,
		tree:                tree,
		beaconState:         snapshot.Beacon,
		unsignedCheckpoints: snapshot.UnsignedCheckpoints,
		signedCheckpoint:    snapshot.SignedCheckpoint,
		lineages:            snapshot.Lineages,
		memberAdditions:     snapshot.MemberAdditions,
	}, nil
}
