package machinestore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/encoding/protodelim"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/proof"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
)

const (
	// replayBatchBytes of records share their signature checks, and one pairing.
	replayBatchBytes = 1 << 20
	// segmentsPerProgress bounds the records that a crash makes a node replay again: about 36 epochs at full scale.
	segmentsPerProgress = 4
)

// GetHead implements replica.StateMachine.
func (m *Machine) GetHead() *replica.Head { return getHead(m.machine.GetTree()) }

func getHead(tree *history.Tree) *replica.Head {
	rootHash := tree.GetRootHash()
	return &replica.Head{RecordCount: tree.GetRecordCount(), RootHash: rootHash[:]}
}

// HasPrefix implements replica.StateMachine.
func (m *Machine) HasPrefix(head *replica.Head) (bool, error) {
	rootHash, err := m.store.GetRootHash(head.RecordCount)
	return bytes.Equal(rootHash[:], head.RootHash), markAwaitingRepair(err)
}

// WriteRecords implements replica.StateMachine.
func (m *Machine) WriteRecords(writer io.Writer, startIndex, endIndex uint64) error {
	return markAwaitingRepair(m.store.WriteRecords(writer, startIndex, endIndex))
}

func markAwaitingRepair(err error) error {
	if errors.Is(err, historystore.ErrAwaitsRepair) {
		return fmt.Errorf("%w: %w", replica.ErrMissingRecords, err)
	}
	return err
}

// catchUp implements replica.CatchUp. It replays a peer's records on a copy of the machine, and stores them after the
// machine's own. No root covers a state, so one that a peer sent could hold any balances.
type catchUp struct {
	config Config
	// own is the machine's state at the start. ownStore continues it, and progressStore the state of an earlier catchUp.
	own                     machine.Snapshot
	ownStore, progressStore *historystore.Store
	startErr                error

	// ledger is ahead of store only at a signed state, until the records before that are copied. It is nil after a failure.
	ledger *machine.Machine
	store  *historystore.Store
	// unconfirmedKey is the beacon key of a signed state until a reveal has been replayed on it; see proof.OpenSignedState.
	unconfirmedKey    []byte
	finalRulesVersion uint32
	// confirm, unless nil, must accept the stored records before they count as progress.
	confirm func(*replica.Head) error
	// unsavedBytes and uncompactedBytes count the records since the last saveProgress and the last compaction.
	unsavedBytes, uncompactedBytes int64
}

// StartCatchUp implements replica.StateMachine.
func (m *Machine) StartCatchUp() replica.CatchUp { return m.startCatchUp() }

func (m *Machine) startCatchUp() *catchUp {
	ownStore, ownErr := m.store.NewExtension()
	progressStore, progressErr := m.store.NewExtension()
	return &catchUp{
		config: m.config, own: m.machine.CaptureSnapshot(), ownStore: ownStore, progressStore: progressStore, startErr: errors.Join(ownErr, progressErr),
	}
}

func (c *catchUp) Open() (_ *replica.Head, err error) {
	if c.startErr != nil {
		return nil, c.startErr
	}
	if c.ledger, c.store = c.loadProgress(), c.progressStore; c.ledger == nil {
		var encoded bytes.Buffer
		if err := c.own.Write(&encoded); err != nil {
			return nil, err
		}
		if c.ledger, err = machine.ReadSnapshot(c.config.Genesis, c.config.Curve, bufio.NewReader(&encoded)); err != nil {
			return nil, err
		}
		c.store = c.ownStore
	}
	if c.unconfirmedKey = nil; c.isCopying() {
		c.unconfirmedKey = beacon.GetPublicKey(c.ledger.GetBeaconState())
	}
	return getHead(new(c.store.GetTree())), nil
}

// loadProgress returns nil unless an earlier catchUp has left an intact state that is ahead of the machine's.
func (c *catchUp) loadProgress() *machine.Machine {
	ledger, stored, err := readProgress(c.config, c.progressStore)
	if err != nil || ledger.GetRecordCount() <= c.own.Header.RecordCount || stored.GetRecordCount() < c.own.Header.RecordCount ||
		c.progressStore.Rewind(&stored) != nil {
		return nil
	}
	return ledger
}

// readProgress returns the state that saveProgress wrote, and the tree of the records that were stored with it.
func readProgress(config Config, store *historystore.Store) (_ *machine.Machine, stored history.Tree, _ error) {
	file, err := store.OpenProgress()
	if err != nil {
		return nil, stored, err
	}
	defer file.Close()
	reader, err := storage.NewSnapshotReader(file, config.getNetworkID())
	if err != nil {
		return nil, stored, err
	}
	content, tree := bufio.NewReader(reader), new(apiv1.MachineSnapshot)
	ledger, err := machine.ReadSnapshot(config.Genesis, config.Curve, content)
	if err = errors.Join(err, protodelim.UnmarshalFrom(content, tree)); err != nil {
		return nil, stored, err
	}
	stored, err = history.NewTree(tree.RecordCount, tree.SubtreeHashes)
	return ledger, stored, err
}

func (c *catchUp) SetFinalVersion(rulesVersion uint32) { c.finalRulesVersion = rulesVersion }

// UseSignedState serves only an empty machine, because the records before the state are stored before their root is checked.
func (c *catchUp) UseSignedState(encoded []byte) {
	signed := new(apiv1.SignedState)
	if c.own.Header.RecordCount > 0 || signed.UnmarshalVT(encoded) != nil || !signed.KeyChain.GetGenesis().EqualVT(c.config.Genesis) {
		return
	}
	// Former members can sign an edited state of their own time, on which the true history still replays.
	if proof.CheckStateSigners(signed, c.config.Members) != nil {
		return
	}
	if ledger, err := proof.OpenSignedState(signed); err == nil && ledger.GetRecordCount() > c.ledger.GetRecordCount() {
		c.ledger, c.unconfirmedKey = ledger, beacon.GetPublicKey(ledger.GetBeaconState())
	}
}

func (c *catchUp) isCopying() bool { return c.store.GetRecordCount() < c.ledger.GetRecordCount() }

func (c *catchUp) ReadRecords(source io.Reader, end *replica.Head) error {
	for c.store.GetRecordCount() < end.GetRecordCount() {
		endIndex, addRecords := end.RecordCount, c.replayRecords
		if c.isCopying() {
			endIndex, addRecords = min(endIndex, c.ledger.GetRecordCount()), c.copyRecords
		} else if c.unconfirmedKey != nil {
			endIndex = c.store.GetRecordCount() + 1 // A longer batch could hide the first reveal.
		}
		records, readErr := readRecordBatch(source, c.store.GetRecordCount(), endIndex)
		if err := addRecords(records); err != nil {
			c.ledger = nil
			return markSuperseded(err)
		}
		if readErr != nil {
			return fmt.Errorf("%w: %w", replica.ErrBadTransfer, readErr)
		}
	}
	if head := getHead(c.ledger.GetTree()); !head.EqualVT(end) || c.isCopying() {
		return fmt.Errorf("%w: it gives %d records with root %x, and the sender has %d with root %x",
			replica.ErrBadTransfer, head.RecordCount, head.RootHash, end.GetRecordCount(), end.GetRootHash())
	}
	return nil
}

// readRecordBatch also returns the records before an error.
func readRecordBatch(source io.Reader, startIndex, endIndex uint64) (records [][]byte, _ error) {
	for index, size := startIndex, 0; index < endIndex && size < replayBatchBytes; index++ {
		record, err := history.ReadFrame(source, index)
		if err != nil {
			return records, fmt.Errorf("record %d: %w", index, err)
		}
		records, size = append(records, record), size+len(record)+history.FrameOverhead
	}
	return records, nil
}

// replayRecords stores only records that have passed every check, because a salvage trusts the surplus of a store.
func (c *catchUp) replayRecords(records [][]byte) error {
	previousCheckpoint := c.ledger.GetCheckpoint()
	hashes, err := c.ledger.ReplayChecked(records, c.own.Header.RecordCount == 0)
	if err != nil {
		return fmt.Errorf("%w: %w", replica.ErrBadTransfer, err)
	}
	if revealed := c.ledger.GetCheckpoint(); c.unconfirmedKey != nil && revealed != previousCheckpoint {
		if err := proof.CheckFirstReveal(c.unconfirmedKey, revealed); err != nil {
			return errors.Join(err, c.Discard())
		}
		c.unconfirmedKey = nil
	}
	for index, record := range records {
		if err := c.store.AppendHashed(record, hashes[index]); err != nil {
			return err
		}
	}
	return c.countRecords(records)
}

// copyRecords stores records that precede a signed state, whose root then checks them.
func (c *catchUp) copyRecords(records [][]byte) error {
	for _, record := range records {
		if err := c.store.Append(record); err != nil {
			return err
		}
	}
	if stored := c.store.GetTree(); !c.isCopying() && stored.GetRootHash() != c.ledger.GetRootHash() {
		return c.Discard()
	}
	return c.countRecords(records)
}

// countRecords compacts the store and saves the progress when they are due.
func (c *catchUp) countRecords(records [][]byte) error {
	for _, record := range records {
		c.unsavedBytes, c.uncompactedBytes = c.unsavedBytes+int64(len(record)), c.uncompactedBytes+int64(len(record))
	}
	segmentBytes := c.config.Retention.GetSegmentBytes()
	if c.uncompactedBytes >= segmentBytes {
		c.uncompactedBytes = 0
		c.config.compactReceived(c.store, c.ledger, c.finalRulesVersion)
	}
	if c.unsavedBytes < segmentsPerProgress*segmentBytes {
		return nil
	}
	return c.saveProgress()
}

func (c *catchUp) saveProgress() error {
	if c.unconfirmedKey != nil && !c.isCopying() {
		return nil // Open would take the state for a confirmed one.
	}
	if c.confirm != nil {
		if err := c.confirm(getHead(c.ledger.GetTree())); err != nil {
			return err
		}
	}
	c.unsavedBytes = 0
	return c.store.WriteProgress(func(writer io.Writer) error {
		return storage.EncodeSnapshot(writer, c.config.getNetworkID(), consensus.SnapshotMetadata{}, func(content io.Writer) error {
			if err := c.ledger.CaptureSnapshot().Write(content); err != nil {
				return err
			}
			stored := c.store.GetTree()
			_, err := protodelim.MarshalTo(content, &apiv1.MachineSnapshot{RecordCount: stored.GetRecordCount(), SubtreeHashes: stored.GetSubtreeHashes()})
			return err
		})
	})
}

func (c *catchUp) ReadFullSnapshot(input io.Reader) error {
	source := bufio.NewReaderSize(input, history.IOBufferSize)
	claimed, err := machine.ReadSnapshot(c.config.Genesis, c.config.Curve, source)
	isHeld := false
	if err == nil {
		isHeld, err = c.skipHeldRecords(source)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", replica.ErrBadTransfer, err)
	} else if !isHeld {
		return c.Discard()
	}
	c.finalRulesVersion = claimed.GetState().GetRulesVersion()
	return c.ReadRecords(source, getHead(claimed.GetTree()))
}

// skipHeldRecords reads as many frames, from the first, as the store has records, and reports whether they are the same.
func (c *catchUp) skipHeldRecords(source io.Reader) (bool, error) {
	held := c.store.GetTree()
	skipped, err := history.ReadTree(source, held.GetRecordCount())
	if err != nil {
		return false, fmt.Errorf("record %d: %w", skipped.GetRecordCount(), err)
	}
	return skipped.GetRootHash() == held.GetRootHash(), nil
}

func (c *catchUp) Discard() error {
	recordCount := c.store.GetRecordCount()
	c.ledger = nil
	if err := c.store.RemoveProgress(); err != nil {
		return err
	}
	return fmt.Errorf("%w: the sender's history does not begin with the %d records here; if that repeats, move the data directory away",
		replica.ErrBadTransfer, recordCount)
}

func (c *catchUp) Save(writer io.Writer) error {
	if c.unconfirmedKey != nil {
		return fmt.Errorf("%w: it reveals no round after its signed state", replica.ErrBadTransfer)
	}
	if err := c.store.Sync(); err != nil {
		return markSuperseded(err)
	}
	return c.ledger.CaptureSnapshot().Write(writer)
}

func (c *catchUp) Close() error {
	if c.ledger == nil || c.unsavedBytes == 0 {
		return nil
	}
	if err := c.saveProgress(); !errors.Is(err, historystore.ErrSuperseded) {
		return err
	}
	return nil
}

// markSuperseded keeps a transfer that the log has overtaken from counting as a failure of the disk.
func markSuperseded(err error) error {
	if errors.Is(err, historystore.ErrSuperseded) {
		return fmt.Errorf("%w: %w", replica.ErrBadTransfer, err)
	}
	return err
}
