// Package verifier checks a ledger export offline. It replays the export from the genesis that it embeds: it
// checks every transaction signature, key generation step and beacon round, redraws every jury,
// recounts every verdict, recomputes every payout, and compares each outcome with the recorded one.
//
// Verification proves that the export is a correct history of the network that Report.GenesisHash names. Set
// Options.GenesisHash to be sure that it is the network you mean.
package verifier

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/protocol"
)

// readBufferSize is the number of bytes that one read of the export requests.
const readBufferSize = 256 << 10

// Hash is a SHA-256 digest. It prints, and encodes to JSON, in hexadecimal.
type Hash = protocol.Hash

// ParseHash decodes 64 hexadecimal digits.
func ParseHash(text string) (Hash, error) { return protocol.ParseHash(text) }

// Options configures Verify. The zero value is valid. Callbacks are never called concurrently, and what they
// receive is proven only once Verify returns without an error.
type Options struct {
	// GenesisHash, unless zero, is the only network whose export is accepted.
	GenesisHash Hash
	// KnownCheckpoint, unless nil, is one that the caller trusts, such as LastCheckpoint of an earlier Report. An export
	// that does not contain it is a fork or a rollback. Only RecordCount and RootHash are compared.
	KnownCheckpoint *Checkpoint
	// From, unless zero, admits an export that starts at or before that time, with a state that a majority of the members has
	// attested. The records before that state are not checked, and the Report counts none of them.
	From time.Time
	// Concurrency bounds the goroutines that check signatures. The default is runtime.GOMAXPROCS.
	Concurrency int
	// OnProgress is called after every few hundred records.
	OnProgress func(Progress)
	// OnEvent receives each recomputed event in ledger order, with the index of the record that caused it.
	OnEvent func(recordIndex uint64, event *apiv1.Event)
	// OnFinalState receives the state after the last record, once the whole export is proven.
	OnFinalState func(State)
}

// State gives the records of a verified ledger. A method returns nil for an unknown ID.
type State interface {
	// GetCase finds only open cases. A closed case is in its event.
	GetCase(id protocol.CaseID) *apiv1.Case
	GetRelay(id protocol.RelayID) *apiv1.Relay
	GetParameters() *apiv1.Parameters
}

// Progress says how much of an export has been replayed.
type Progress struct {
	RecordCount      uint64
	TotalRecordCount uint64
	// LedgerTime is the time of the last sealed round.
	LedgerTime time.Time
}

// Report describes a verified export.
type Report struct {
	GenesisHash Hash   `json:"genesis_hash"`
	NetworkName string `json:"network_name"`
	// BeaconPublicKey signed LastCheckpoint, and is hexadecimal. A change of ledger members replaces it.
	BeaconPublicKey string     `json:"beacon_public_key"`
	LastCheckpoint  Checkpoint `json:"last_checkpoint"`
	// StartTime is that of the attested state at which the export starts, and zero for a whole one.
	StartTime time.Time `json:"start_time,omitzero"`
	// Lineages lists where the history was started and each restore from a backup, oldest first.
	Lineages []Lineage `json:"lineages,omitempty"`
	// KeyHolderIDs are the ledger members of which a majority signed LastCheckpoint.
	KeyHolderIDs []uint64 `json:"key_holder_ids"`
	// RulesVersion is in force at LastCheckpoint.
	RulesVersion uint32 `json:"rules_version"`
	// IsAuthenticated is true if neither a minority of the members nor the admin can have written this history. It is
	// false only under rules 1.
	IsAuthenticated bool `json:"authenticated"`
	// Caveats says, in one sentence each, what this export does not prove although others do.
	Caveats []string `json:"caveats,omitempty"`

	TransactionCount  uint64 `json:"transaction_count"`
	RoundCount        uint64 `json:"round_count"`
	PanelCount        uint64 `json:"panel_count"`
	VerdictCount      uint64 `json:"verdict_count"`
	EjectionCount     uint64 `json:"ejection_count"`
	SettledEpochCount uint64 `json:"settled_epoch_count"`
	PaymentCount      uint64 `json:"payment_count"`
	TotalPaid         uint64 `json:"total_paid"`
}

// Checkpoint is the signed end of an export. Nothing in an export shows whether the ledger went on after Time.
type Checkpoint struct {
	Round       uint64    `json:"round"`
	Time        time.Time `json:"time"`
	RecordCount uint64    `json:"record_count"`
	RootHash    Hash      `json:"root_hash"`
}

var (
	// ErrInvalidHeader reports input that does not start with a valid export header.
	ErrInvalidHeader = errors.New("export header is invalid")
	// ErrWrongNetwork reports a genesis that does not match Options.GenesisHash.
	ErrWrongNetwork = errors.New("export belongs to another network")
	// ErrHistoryChanged reports an export that contradicts Options.KnownCheckpoint, or the records that a Follower has verified.
	ErrHistoryChanged = errors.New("history was forked or rolled back")
	// ErrCheckpointBeforeStart reports an export that starts at a signed state after Options.KnownCheckpoint. It neither
	// confirms nor contradicts that checkpoint.
	ErrCheckpointBeforeStart = errors.New("the known checkpoint cannot be checked")
	// ErrUnvouchedLineage reports a restore that discarded the beacon's key. Whoever holds one member's key can write
	// such a history, so Options.KnownCheckpoint must be one that the new key signed.
	ErrUnvouchedLineage = errors.New("a restore discarded the beacon's key, and no known checkpoint follows it")
	// ErrUnvouchedMembers reports rules 2 on a history whose members changed too much under rules 1, where one key could
	// forge such changes. Options.KnownCheckpoint must then follow those changes.
	ErrUnvouchedMembers = errors.New("the ledger members changed under rules 1, and no known checkpoint follows the change")
)

// RecordError names the first bad record of an export. Records are numbered from 0.
type RecordError struct {
	Index uint64
	// LastIndex equals Index, except after a forgery that only a round's signature exposes. The first bad
	// record is then one of Index to LastIndex, which span about one round.
	LastIndex uint64
	Err       error
}

func (e *RecordError) Error() string {
	if e.LastIndex > e.Index {
		return fmt.Sprintf("first bad record is record %d or a later one up to %d: %v", e.Index, e.LastIndex, e.Err)
	}
	return fmt.Sprintf("first bad record is record %d: %v", e.Index, e.Err)
}

func (e *RecordError) Unwrap() error { return e.Err }

func newRecordError(index uint64, err error) *RecordError {
	return &RecordError{Index: index, LastIndex: index, Err: err}
}

// Verify reads export to its end. Memory use depends on the size of the ledger's state, not on the length of its
// history. The error is a *RecordError, wraps one of this package's Err values, or is the error of ctx.
func Verify(ctx context.Context, export io.Reader, options Options) (*Report, error) {
	return NewFollower(options).VerifyPart(ctx, export)
}

func readHeader(reader io.Reader) (*apiv1.ExportHeader, error) {
	header, err := history.ReadExportHeader(reader)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidHeader, err)
	}
	if header.Checkpoint.RecordCount == 0 {
		return nil, fmt.Errorf("%w: checkpoint record_count is 0", ErrInvalidHeader)
	}
	return header, nil
}

func startReplay(header *apiv1.ExportHeader, export io.Reader, options Options) (*replay, error) {
	options.Concurrency = cmp.Or(max(options.Concurrency, 0), runtime.GOMAXPROCS(0))
	ledger, err := loadStart(header, export, options.From)
	if err != nil {
		return nil, err
	}
	if network := ledger.GetState().GetNetworkID(); options.GenesisHash != (Hash{}) && options.GenesisHash != network {
		return nil, fmt.Errorf("%w: its genesis hash is %v, expected %v", ErrWrongNetwork, network, options.GenesisHash)
	}
	started := newReplay(ledger, options)
	if header.FirstRecordIndex > 0 {
		started.startAtSignedState()
	}
	return started, nil
}

// verifyRecords continues the replay with the frames in reader, which must end at checkpoint.
func (r *replay) verifyRecords(ctx context.Context, reader *bufio.Reader, checkpoint *apiv1.LedgerCheckpoint) (*Report, error) {
	readContext, stopReading := context.WithCancel(ctx)
	defer stopReading()
	batches := make(chan *recordBatch, 2*r.options.Concurrency)
	go readBatches(readContext, reader, r.ledger.GetState().GetNetworkID(), r.ledger.GetRecordCount(), checkpoint.RecordCount, batches)
	r.lastCheckpoint = checkpoint
	recordError := r.run(ctx, batches)
	stopReading()
	for range batches { // The caller owns the reader again only when readBatches has returned.
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if recordError != nil {
		return nil, recordError
	}
	if err := r.checkContinuity(); err != nil {
		return nil, err
	}
	if r.options.OnFinalState != nil {
		r.options.OnFinalState(r.ledger.GetState())
	}
	return r.buildReport(), nil
}
