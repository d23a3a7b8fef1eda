package ledgersim

import (
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/historystore"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/protocol"
)

// scrubStepBytes makes a pass over a run's history take several steps.
const scrubStepBytes = 32 << 10

func (p *process) scheduleScrub() {
	maxDelay := 200 * time.Millisecond
	if p.isScrubbed && !p.machine.GetHistory().IsDamaged() {
		maxDelay = 2 * time.Second
	}
	p.schedule(p.world.drawDuration(0, maxDelay), func() {
		isComplete, err := p.scrubber.Step(scrubStepBytes)
		if err != nil {
			p.handleError(err)
			return
		}
		p.isScrubbed = p.isScrubbed || isComplete
		if request, sourceIDs := p.scrubber.GetRepairRequest(), p.driver.GetStatus().AgreeingPeerIDs; request != nil && len(sourceIDs) > 0 {
			p.sendDirect(drawOne(p.world.scheduler, sourceIDs...), member.EncodeRepair(request))
		}
		if p.scrubber.GetRepairRequest() != nil && p.world.drawChance(0.05) {
			p.scrubber.SkipRecord() // A node does that when no answer arrives in time.
		}
		p.scheduleScrub()
	})
}

// handleRepair does nothing for a nil message.
func (p *process) handleRepair(from protocol.ReplicaID, message *apiv1.RepairMessage) {
	if len(message.GetData()) > 0 {
		if isUsed, err := p.scrubber.ReceiveRepair(message); err != nil {
			p.handleError(err)
		} else if isUsed {
			p.world.record("record repaired", "node", p.node.id, "index", message.RecordIndex)
			if p.disk.readFault != nil {
				p.disk.checkCopies()
			}
		}
	} else if message != nil {
		if answer := p.machine.GetHistory().AnswerRepairRequest(message); answer != nil {
			// A segment of a node is much longer than an answer, so most answers end inside one.
			if p.world.hasRetention() && p.world.drawChance(0.5) {
				answer.Data = answer.Data[:min(len(answer.Data), 1+p.world.random.IntN(historystore.DiskBlockBytes))]
			}
			p.sendDirect(from, member.EncodeRepair(answer))
		}
	}
}

// storesIntactHistory compares the file, and not what the process believes, with the reference machine.
func (p *process) storesIntactHistory() bool {
	reference := p.world.model.reference
	p.world.requireNoError(p.machine.GetHistory().Sync())
	root, err := p.disk.computeHistoryRoot(reference.GetRecordCount())
	return err == nil && root == reference.GetRootHash()
}
