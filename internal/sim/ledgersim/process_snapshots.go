package ledgersim

import (
	"bytes"
	"errors"
	"io"
	"time"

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

// sendSnapshot runs a transfer in three events: the receiver opens it, the sender writes it, and the receiver reads it.
// Either replica may apply entries in between.
func (p *process) sendSnapshot(offer *replicapb.Envelope) {
	if offer.SendsRecords {
		p.openTransfer(offer, func(head *replica.Head, writer io.Writer) error {
			return replica.SendRecords(writer, p.machine, head, nil, func() (replica.TransferEnd, error) { return p.applier.GetTransferEnd(), nil })
		})
		return
	}
	p.startCapture(replica.ScopeFull, func(capture replica.Capture) {
		var encoded bytes.Buffer
		encodeErr := capture.Encode(&encoded, p.world.networkID)
		p.openTransfer(offer, func(_ *replica.Head, writer io.Writer) error {
			_, err := encoded.WriteTo(writer)
			return errors.Join(encodeErr, err)
		})
	})
}

func (p *process) openTransfer(offer *replicapb.Envelope, send func(*replica.Head, io.Writer) error) {
	w, to := p.world, p.world.getNode(offer.To)
	openDelay, sendDelay := w.network.drawDelay(), w.network.drawDelay()
	receiveDelay := sendDelay + w.network.drawDelay() + w.drawDuration(0, 500*time.Millisecond)
	var stream bytes.Buffer
	var isDelivered bool
	w.schedule(openDelay, func() {
		recipient := to.findRecipient(p.node)
		if recipient == nil || !recipient.hasPeer(p.node) || !w.network.canSend(p, to) {
			return
		}
		recipient.runNow(func() {
			if recipient.isCatchingUp || !recipient.core.AcceptsOffer(offer) {
				return
			}
			catchUp := recipient.machine.StartCatchUp()
			head, err := catchUp.Open()
			if err != nil {
				recipient.handleError(err)
				return
			}
			recipient.isCatchingUp = true
			p.schedule(sendDelay, func() {
				// Like Replica, the sender survives any error, and the receiver finds the stream incomplete.
				if errors.Is(send(head, &stream), replica.ErrMissingRecords) {
					p.core.ReportMissingRecords()
				}
				if !w.faults.isStopped && w.drawChance(0.2) {
					stream.Truncate(w.random.IntN(stream.Len() + 1))
				}
			})
			recipient.schedule(receiveDelay, func() { isDelivered = recipient.receiveTransfer(offer, &stream, catchUp) })
		})
	})
	p.schedule(openDelay+receiveDelay+w.network.drawDelay(), func() { p.core.ReportTransfer(to.id, isDelivered) })
}

func (p *process) receiveTransfer(offer *replicapb.Envelope, stream io.Reader, catchUp replica.CatchUp) (isDelivered bool) {
	p.isCatchingUp = false
	staged, err := replica.ReceiveTransfer(offer, stream, p.world.networkID, catchUp, p.store)
	if isDelivered = err == nil; errors.Is(err, replica.ErrBadTransfer) {
		p.world.record("transfer interrupted", "node", p.node.id, "error", err)
		err = nil
	}
	if err == nil {
		err = catchUp.Close()
	}
	if err != nil {
		p.handleError(err)
		return false
	}
	if isDelivered {
		p.offerStagedSnapshot(staged, p.core.StepSnapshot(offer, staged))
	}
	return isDelivered
}
