package replica

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// A transfer brings a replica that the log no longer reaches to a later position. The receiver states its head, the sender
// answers with the records after it, and the receiver computes the state itself. The functions of this file start no
// goroutine, so the deterministic simulation runs them as Replica does.

// ErrBadTransfer marks a failed transfer whose cause is the peer or the connection, and not this replica's disk.
var ErrBadTransfer = errors.New("transfer was not received")

// maxStepBytes holds the compressed state of about 60 times the full scale.
const maxStepBytes = 256 << 20

// Head is the length and the Merkle root of a StateMachine's records.
type Head = replicapb.StateDigest

// TransferEnd is a state at which a transfer may end.
type TransferEnd struct {
	Metadata consensus.SnapshotMetadata
	Head     *Head
	// MachineVersion is that of the state's Requirements.
	MachineVersion uint32
}

// GetTransferEnd describes the state after the last task.
func (a *Applier) GetTransferEnd() TransferEnd {
	return TransferEnd{a.applied, a.machine.GetHead(), a.machine.GetRequirements().MachineVersion}
}

// SendRecords writes the records after the receiver's head. It continues while it gains on getEnd, so that however long a
// transfer takes, it ends at a position from which the log continues. signed may be nil.
func SendRecords(writer io.Writer, machine StateMachine, head *Head, signed *SignedState, getEnd func() (TransferEnd, error)) error {
	if isPrefix, err := machine.HasPrefix(head); err != nil {
		return err
	} else if !isPrefix {
		_, err := protodelim.MarshalTo(writer, &replicapb.TransferStep{IsOtherHistory: true})
		return errors.Join(fmt.Errorf("the receiver's %d records have another root", head.RecordCount), err)
	}
	signedState := signed.loadFor(head)
	for sentCount, previousLag := head.RecordCount, uint64(math.MaxUint64); ; {
		end, err := getEnd()
		if err != nil {
			return err
		}
		if end.Head.RecordCount < sentCount {
			return fmt.Errorf("the receiver has %d records, and this replica has applied %d", sentCount, end.Head.RecordCount)
		}
		step, lag := &replicapb.TransferStep{End: end.Head, SignedState: signedState, MachineVersion: end.MachineVersion}, end.Head.RecordCount-sentCount
		if lag == 0 || lag >= previousLag {
			step.Position, step.Membership, step.Lineage = end.Metadata.Position.Encode(), end.Metadata.Membership, end.Metadata.Lineage
		}
		if _, err := protodelim.MarshalTo(writer, step); err != nil {
			return err
		}
		if err := machine.WriteRecords(writer, sentCount, end.Head.RecordCount); err != nil || step.Position != nil {
			return err
		}
		sentCount, previousLag, signedState = end.Head.RecordCount, lag, nil
	}
}

// ReceiveTransfer passes the transfer that follows offer to the opened catchUp, and stages the resulting snapshot.
func ReceiveTransfer(
	offer *replicapb.Envelope, source io.Reader, network protocol.NetworkID, catchUp CatchUp, store *storage.Store,
) (consensus.StagedSnapshot, error) {
	var metadata consensus.SnapshotMetadata
	var err error
	if offer.SendsRecords {
		metadata, err = receiveRecords(bufio.NewReader(source), catchUp)
	} else {
		metadata, err = receiveFullSnapshot(source, network, catchUp)
	}
	if err != nil {
		return consensus.StagedSnapshot{}, err
	}
	return store.StageSnapshot(metadata, catchUp.Save)
}

func receiveRecords(source *bufio.Reader, catchUp CatchUp) (metadata consensus.SnapshotMetadata, _ error) {
	for {
		step := new(replicapb.TransferStep)
		if err := (protodelim.UnmarshalOptions{MaxSize: maxStepBytes}).UnmarshalFrom(source, step); err != nil {
			return metadata, fmt.Errorf("%w: %w", ErrBadTransfer, err)
		}
		if step.IsOtherHistory {
			return metadata, catchUp.Discard()
		}
		catchUp.SetFinalVersion(step.MachineVersion)
		if len(step.SignedState) > 0 {
			catchUp.UseSignedState(step.SignedState)
		}
		if err := catchUp.ReadRecords(source, step.End); err != nil || step.Position != nil {
			return consensus.SnapshotMetadata{Position: consensus.NewPosition(step.Position), Membership: step.Membership, Lineage: step.Lineage}, err
		}
	}
}

func receiveFullSnapshot(source io.Reader, network protocol.NetworkID, catchUp CatchUp) (metadata consensus.SnapshotMetadata, _ error) {
	reader, err := storage.NewSnapshotReader(source, network)
	if err != nil {
		return metadata, fmt.Errorf("%w: %w", ErrBadTransfer, err)
	}
	if err := catchUp.ReadFullSnapshot(reader); err != nil {
		return metadata, err
	}
	if _, err := io.Copy(io.Discard, reader); err != nil {
		return metadata, fmt.Errorf("%w: %w", ErrBadTransfer, err)
	}
	return reader.Metadata, nil
}
