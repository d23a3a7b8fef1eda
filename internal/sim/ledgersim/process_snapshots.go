package ledgersim

import (
	"bytes"
	"errors"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/replica/consensus"
	"github.com/streamjury/streamjury/internal/ledger/replica/replicapb"
)

// startCapture captures the state now and saves it later, after further entries have been applied.
func (p *process) startCapture(scope replica.SnapshotScope, save func(replica.Capture)) {
	capture, err := p.applier.CaptureSnapshot(scope)
	p.world.requireNoError(err)
	p.unsavedCaptures = append(p.unsavedCaptures, func() {
		save(capture)
		p.world.requireNoError(capture.Close())
	})
	p.schedule(p.world.drawDuration(0, 300*time.Millisecond), p.saveOldestCapture)
}

func (p *process) saveOldestCapture() {
	if len(p.unsavedCaptures) > 0 {
		save := p.unsavedCaptures[0]
		p.unsavedCaptures = p.unsavedCaptures[1:]
		save()
	}
}

func (p *process) saveLocalSnapshot() {
	p.startCapture(replica.ScopeLocal, func(capture replica.Capture) {
		staged, err := p.store.StageSnapshot(capture.Metadata, capture.Save)
		if err != nil {
			p.handleError(err)
			return
		}
		p.world.counts["snapshot saved"]++
		p.offerStagedSnapshot(staged, p.core.ReportLocalSnapshot(staged))
	})
}

func (p *process) offerStagedSnapshot(staged consensus.StagedSnapshot, isAccepted bool) {
	if !isAccepted {
		if err := p.store.RemoveStaged(staged); err != nil {
			p.handleError(err)
		}
	}
}

func (p *process) sendSnapshot(offer *replicapb.Envelope) {
	w, to := p.world, p.world.getNode(offer.To)
	p.startCapture(replica.ScopeFull, func(capture replica.Capture) {
		var encoded bytes.Buffer
		if err := capture.Encode(&encoded, w.networkID); errors.Is(err, historystore.ErrAwaitsRepair) {
			p.core.ReportTransfer(to.id, false)
			return
		} else if err != nil {
			p.handleError(err)
			return
		}
		isDelivered := false
		transferTime := w.network.drawDelay() + w.drawDuration(0, 500*time.Millisecond)
		w.schedule(transferTime, func() {
			if recipient := to.findRecipient(p.node); recipient != nil && recipient.hasPeer(p.node) && w.network.canSend(p, to) {
				recipient.runNow(func() { isDelivered = recipient.receiveSnapshot(offer, &encoded) })
			}
		})
		p.schedule(transferTime+w.network.drawDelay(), func() { p.core.ReportTransfer(to.id, isDelivered) })
	})
}

func (p *process) receiveSnapshot(offer *replicapb.Envelope, encoded *bytes.Buffer) bool {
	staged, err := p.store.StageReceivedSnapshot(encoded)
	if err != nil {
		p.handleError(err)
		return false
	}
	p.offerStagedSnapshot(staged, p.core.StepSnapshot(offer, staged))
	return true
}
