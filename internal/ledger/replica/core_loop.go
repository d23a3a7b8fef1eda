package replica

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
	"github.com/streamjury/streamjury/internal/protocol"
)

// recoveryLogInterval is the time between log lines that say what recovery waits for.
const recoveryLogInterval = 5 * time.Second

// runCore feeds the core everything that is waiting, and then dispatches its output once. Under load that makes
// batches of proposals, writes and sends without a timer.
func (r *Replica) runCore() (err error) {
	defer func() {
		// The Raft library panics when its log contradicts a peer's, which takes faults beyond the stated bound.
		if reason := recover(); reason != nil {
			err = fmt.Errorf("consensus invariant is broken: %v\n%s", reason, debug.Stack())
		}
	}()
	ticks, recoveryLogs := time.Tick(consensus.TickInterval), time.Tick(recoveryLogInterval)
	var proposals []consensus.Proposal
	var status Status
	for {
		select {
		case <-r.ctx.Done():
			return nil
		case <-ticks:
			r.core.Tick()
			r.metrics.observeIndexes(r.core.GetIndexes())
		case <-recoveryLogs:
			if status.Obstacle != "" {
				r.config.Logger.Warn("recovery is blocked", "obstacle", status.Obstacle)
			}
		case event := <-r.peerEvents:
			event()
		case <-r.completions.hasItems:
		case <-r.proposals.hasItems:
		case <-r.reads.hasItems:
		}
		for range len(r.peerEvents) {
			(<-r.peerEvents)()
		}
		for _, complete := range r.completions.take(nil) {
			complete()
		}
		proposals = r.proposals.take(proposals)
		for _, proposal := range proposals {
			r.core.Propose(proposal)
		}
		for _, done := range r.reads.take(nil) {
			r.core.Read(done)
		}
		r.dispatchOutput()
		if current := r.core.GetStatus(); current != status {
			status = current
			r.applyJobs.put(applyJob{run: func() { r.publishStatus(current) }})
		}
	}
}

func (r *Replica) dispatchOutput() {
	output := r.core.Flush()
	if output.ForkReason != "" {
		r.config.Logger.Error("replica stops voting and answering", "reason", output.ForkReason)
		r.stopOnError(r.store.MarkForked(output.ForkReason))
	}
	if output.Peers != nil {
		r.transport.SetPeers(output.Peers)
		r.voterIDs.Store(new(output.VoterIDs))
	}
	if output.RecordedMembership != nil && r.config.MembershipPath != "" {
		r.recordedMemberships.put(output.RecordedMembership)
	}
	r.writes.put(output.Writes...)
	for _, envelope := range output.Envelopes {
		if introduction := envelope.GetIntroduction(); introduction != nil {
			consensus.SignIntroduction(introduction, r.config.Key, r.config.Network)
			envelope.HeldIntroductions = r.introductions.list()
		}
		r.transport.Send(envelope)
	}
	for _, offer := range output.SnapshotOffers {
		r.postApplyJob(func() { r.startTransfer(offer) })
	}
	for _, task := range output.Tasks {
		r.applyJobs.put(applyJob{task: task})
	}
}

func (r *Replica) receiveEnvelope(envelope *replicapb.Envelope) {
	isOwnLineage := envelope.LineageId == r.status.Load().LineageID
	switch body := envelope.Body.(type) {
	case *replicapb.Envelope_Direct:
		if isOwnLineage {
			r.config.OnDirect(protocol.ReplicaID(envelope.From), body.Direct)
		}
		return
	case *replicapb.Envelope_StateAttestation:
		if len(body.StateAttestation) <= maxAttestationBytes {
			r.attestations.Store(envelope.From, body.StateAttestation)
		}
		return
	case *replicapb.Envelope_StateDigest:
		r.config.OnDigest(protocol.ReplicaID(envelope.From), body.StateDigest)
		return
	}
	if envelope.Generation > 0 {
		r.digestReaders.LoadOrStore(envelope.From, nil)
	} else {
		r.digestReaders.Delete(envelope.From)
	}
	if introduction := envelope.GetIntroduction(); isOwnLineage && introduction.GetIssuerId() == envelope.From {
		r.introductions.add(introduction)
	}
	r.postPeerEvent(func() {
		if err := r.core.Step(envelope); errors.Is(err, consensus.ErrDiverged) {
			r.stopOnError(err)
		} else if err != nil {
			r.metrics.droppedEnvelopes.WithLabelValues("malformed").Inc()
			r.config.Logger.Warn("envelope was ignored", "error", err)
		}
	})
}

// postPeerEvent blocks while the core is busy, which passes backpressure on to the peer.
func (r *Replica) postPeerEvent(event func()) {
	select {
	case r.peerEvents <- event:
	case <-r.ctx.Done():
	}
}

// runWriter syncs all waiting writes at once. It never retries: after a failed sync the kernel may have dropped
// the pages, and a second sync would report success.
func (r *Replica) runWriter() error {
	var writes []consensus.Write
	for {
		select {
		case <-r.ctx.Done():
			return nil
		case <-r.writes.hasItems:
		}
		if writes = r.writes.take(writes); len(writes) == 0 {
			continue
		}
		start, count := time.Now(), len(writes)
		if err := r.store.Write(writes); err != nil {
			return err
		}
		for _, write := range writes {
			if write.Snapshot != nil {
				r.storedSnapshotIndex.Store(write.Snapshot.Position.Index)
			}
		}
		r.metrics.syncSeconds.Observe(time.Since(start).Seconds())
		r.completions.put(func() { r.core.ReportWritten(count) })
	}
}
