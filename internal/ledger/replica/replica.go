// Package replica replicates a StateMachine on a few nodes. It is the driver that connects the deterministic
// core (package consensus) to the disk (package storage) and to the other replicas (package peer).
//
// Three goroutines form a pipeline, so that one batch is applied while the next is synced and a third is sent:
// runCore owns the core, runWriter the log, and runApplier the StateMachine.
package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/peer"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/ledger/replica/storage"
	"github.com/streamjury/streamjury/internal/protocol"
)

// Errors of Propose, Submit and ReadBarrier.
var (
	ErrUnavailable     = consensus.ErrUnavailable
	ErrOverloaded      = consensus.ErrOverloaded
	ErrCommandTooLarge = consensus.ErrCommandTooLarge
	// ErrStopped reports that the replica stopped first. A command may still be applied by the others.
	ErrStopped = errors.New("replica is stopped")
)

// maxPeerEvents limits the received envelopes that wait for the core. Beyond it the connections are not read.
const maxPeerEvents = 256

// Replica is one running member. Its methods are safe for concurrent use.
type Replica struct {
	config    Config
	core      *consensus.Core
	store     *storage.Store
	applier   *Applier
	transport *peer.Transport
	metrics   *metrics
	status    atomic.Pointer[Status]
	voterIDs  atomic.Pointer[[]protocol.ReplicaID]

	introductions *heldIntroductions
	// digestReaders holds the IDs of the peers whose release has claims. An older one logs every digest as malformed.
	digestReaders sync.Map

	// proposals and reads are emptied on every turn of runCore; the core enforces their limits.
	proposals *mailbox[consensus.Proposal]
	reads     *mailbox[func(error)]
	// completions and peerEvents are calls to run on the core's goroutine.
	completions *mailbox[func()]
	peerEvents  chan func()
	writes      *mailbox[consensus.Write]
	applyJobs   *mailbox[applyJob]
	captures    captureGroup
	// catchUpMutex is held while a transfer arrives.
	catchUpMutex sync.Mutex
	signedState  atomic.Pointer[SignedState]
	// attestations maps the ID of a peer to its last BroadcastAttestation.
	attestations sync.Map
	// storedSnapshotIndex is that of the snapshot from which the next start begins.
	storedSnapshotIndex atomic.Uint64

	// initialMembership is the content of the membership file at the start.
	initialMembership          *replicapb.Introduction
	recordedMemberships        *mailbox[*replicapb.Introduction]
	isMembershipFileUnwritable atomic.Bool

	// ctx ends with the cause ErrStopped on Close, and with any other cause on a failure.
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
	done       chan struct{}
	closeError error
}

// Start opens the storage, restores the StateMachine and starts replication. It does not wait for recovery.
func Start(config Config) (*Replica, error) {
	r := &Replica{
		config:      config.applyDefaults(),
		proposals:   newMailbox[consensus.Proposal](),
		reads:       newMailbox[func(error)](),
		completions: newMailbox[func()](),
		peerEvents:  make(chan func(), maxPeerEvents),
		writes:      newMailbox[consensus.Write](),
		applyJobs:   newMailbox[applyJob](),
		done:        make(chan struct{}),

		recordedMemberships: newMailbox[*replicapb.Introduction](),
	}
	if err := r.open(); err != nil {
		if config.Listener != nil {
			_ = config.Listener.Close()
		}
		if r.store != nil {
			err = errors.Join(err, r.store.Close())
		}
		if errors.Is(err, storage.ErrUnreadable) {
			err = fmt.Errorf("%w; no file was changed, so start the node once it is readable; if it is lost for good and the other members serve, "+
				"move it and %s away, and the node catches up", err, config.Directory)
		}
		return nil, fmt.Errorf("start replica %d: %w", config.ID, err)
	}
	r.status.Store(&Status{})
	r.ctx, r.stop = context.WithCancelCause(context.Background())
	r.captures.reset(r.ctx)
	r.dispatchOutput() // This sets the peers before the first connection is accepted.
	r.transport.Start()
	for _, run := range []func() error{r.runCore, r.runWriter, r.runApplier, r.runIntroductionWriter, r.runMembershipWriter} {
		r.goroutines.Go(func() { r.stopOnError(run()) })
	}
	go r.shutDown()
	return r, nil
}

func (r *Replica) open() (err error) {
	config := r.config
	if err := config.validate(); err != nil {
		return err
	}
	if r.store, err = storage.Open(config.FS, config.Directory, config.Network); err != nil {
		return err
	}
	r.store.MaxMachineVersion = config.MachineVersion
	if err := storage.CheckNotForked(config.FS, config.Directory); err != nil {
		return err
	}
	introductions, introductionsErr := r.store.ReadIntroductions()
	r.initialMembership, err = config.readMembershipFile()
	if err = errors.Join(introductionsErr, err); err != nil {
		return err
	}
	var stored consensus.StoredState
	if r.applier, stored, err = LoadState(config.StateMachine, r.store, config.Logger); err != nil {
		return err
	}
	r.applier.OnFault = config.OnFault
	r.storedSnapshotIndex.Store(stored.Snapshot.Position.Index)
	if r.core, err = consensus.New(config.newCoreConfig(r.initialMembership), stored); err != nil {
		return err
	}
	if r.metrics, err = newMetrics(config.Metrics); err != nil {
		return err
	}
	r.introductions = newHeldIntroductions(introductions)
	r.transport, err = peer.New(peer.Config{
		ID: config.ID, Key: config.Key, Network: config.Network, Listener: config.Listener, Dial: config.Dial,
		Logger: config.Logger, DroppedEnvelopes: r.metrics.droppedEnvelopes,
		OnEnvelope: r.receiveEnvelope, OnSnapshot: r.receiveTransfer, ListIntroductions: r.introductions.list, OnIntroduction: r.checkIntroduction,
		OnDisconnect: func(id protocol.ReplicaID) { r.postPeerEvent(func() { r.core.ReportDisconnect(id) }) },
		OnReceiving:  func(id protocol.ReplicaID) { r.postPeerEvent(func() { r.core.ReportReceiving(id) }) },
	})
	return err
}

// Submit proposes command from any replica without blocking. The command is applied at most once, and is
// retried across leader changes. done, which may be nil and must not block, is called exactly once: with the
// result of Apply after the command is synced on a majority and applied here, or with an error.
func (r *Replica) Submit(command []byte, done func(result any, err error)) {
	r.SubmitAll(consensus.Proposal{Command: command, Done: done})
}

// SubmitAll is Submit for proposals that should share an entry of the log, and with it its signature and its messages.
func (r *Replica) SubmitAll(proposals ...consensus.Proposal) {
	if !r.proposals.put(proposals...) {
		for _, proposal := range proposals {
			proposal.Finish(nil, ErrStopped)
		}
	}
}

// Propose is Submit, and waits for the result.
func (r *Replica) Propose(ctx context.Context, command []byte) (any, error) {
	var result any
	finished := make(chan error, 1)
	r.Submit(command, func(value any, err error) {
		result = value
		finished <- err
	})
	if err := waitForResult(ctx, finished); err != nil {
		return nil, err
	}
	return result, nil
}

// ReadBarrier returns once the StateMachine has applied every command that was acknowledged before the call.
func (r *Replica) ReadBarrier(ctx context.Context) error {
	finished := make(chan error, 1)
	if !r.reads.put(func(err error) { finished <- err }) {
		return ErrStopped
	}
	return waitForResult(ctx, finished)
}

func waitForResult(ctx context.Context, finished <-chan error) error {
	select {
	case err := <-finished:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetStatus returns the last value passed to Config.OnStatus.
func (r *Replica) GetStatus() Status { return *r.status.Load() }

// ListVoters returns the voters of the applied membership. Do not modify the result.
func (r *Replica) ListVoters() []protocol.ReplicaID { return *r.voterIDs.Load() }

// SendDirect sends payload to one peer outside the log, without blocking. It may be lost.
func (r *Replica) SendDirect(to protocol.ReplicaID, payload []byte) {
	r.sendOutsideLog(to, &replicapb.Envelope{Body: &replicapb.Envelope_Direct{Direct: payload}})
}

// BroadcastDigest sends digest to every other member's Config.OnDigest, without blocking. It may be lost.
func (r *Replica) BroadcastDigest(digest *replicapb.StateDigest) {
	for _, id := range r.transport.ListPeers() {
		if _, isReader := r.digestReaders.Load(uint64(id)); isReader {
			r.sendOutsideLog(id, &replicapb.Envelope{Body: &replicapb.Envelope_StateDigest{StateDigest: digest}})
		}
	}
}

func (r *Replica) sendOutsideLog(to protocol.ReplicaID, envelope *replicapb.Envelope) {
	envelope.From, envelope.To, envelope.LineageId = uint64(r.config.ID), uint64(to), r.GetStatus().LineageID
	r.transport.Send(envelope)
}

// Broadcast is SendDirect to every other member.
func (r *Replica) Broadcast(payload []byte) {
	for _, id := range r.transport.ListPeers() {
		r.SendDirect(id, payload)
	}
}

// Done is closed when the replica has stopped, after Close or a storage failure.
func (r *Replica) Done() <-chan struct{} { return r.done }

// Close stops the replica and returns the failure that stopped it earlier, if any.
func (r *Replica) Close() error {
	r.stop(ErrStopped)
	<-r.done
	return r.closeError
}

func (r *Replica) stopOnError(err error) {
	if err != nil && r.ctx.Err() == nil {
		r.config.Logger.Error("replica stops", "error", err)
		r.stop(fmt.Errorf("replica %d failed: %w", r.config.ID, err))
	}
}

// shutDown waits for the replica to be stopped, and then finishes every outstanding request.
func (r *Replica) shutDown() {
	<-r.ctx.Done()
	r.transport.Close()
	r.goroutines.Wait()
	r.captures.cancelAndWait()
	r.core.Abort(ErrStopped)
	for _, proposal := range r.proposals.close() {
		proposal.Finish(nil, ErrStopped)
	}
	for _, done := range r.reads.close() {
		done(ErrStopped)
	}
	failApplyJobs(r.applyJobs.close())
	r.closeError = r.store.Close()
	if cause := context.Cause(r.ctx); !errors.Is(cause, ErrStopped) {
		r.closeError = cause
	}
	close(r.done)
}
