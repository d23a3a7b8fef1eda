package node

import (
	"sync"
	"time"

	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// unpaidHoldTime limits a signer without money to one entry in that time. Only applying a vote, a flag or a join shows
// whether it is free, so screening cannot keep the rejected ones out of the log.
const unpaidHoldTime = time.Second

type feeUnits map[identity.PublicKey]uint64

// pendingFees counts the transactions that this node has proposed and not applied. The state does not show their fees
// yet, so the price of one transaction would otherwise let any number into the log.
type pendingFees struct {
	mutex         sync.Mutex
	unitsBySigner feeUnits
}

// reserve selects the open transactions that their signers can pay for, together with their pending ones.
func (p *pendingFees) reserve(ledger *state.State, batch *submission) (selectedIndexes []int, reserved feeUnits) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reserved, isDeferred := feeUnits{}, map[identity.PublicKey]bool{}
	for index, checked := range batch.checked {
		if batch.acknowledgements[index] != nil || isDeferred[checked.Signer] {
			continue
		}
		unitCount, pendingUnitCount := checked.CountFeeUnits(), p.unitsBySigner[checked.Signer]
		if checked.Size += int(pendingUnitCount) * transaction.BytesPerFeeUnit; pendingUnitCount > 0 && ledger.CheckFee(checked) != nil {
			isDeferred[checked.Signer] = true
			continue
		}
		selectedIndexes = append(selectedIndexes, index)
		reserved[checked.Signer] += unitCount
		p.unitsBySigner[checked.Signer] += unitCount
	}
	return selectedIndexes, reserved
}

// settle ends a reservation whose transactions are applied or have failed.
func (p *pendingFees) settle(reserved feeUnits, wasUnpaid bool) {
	if wasUnpaid {
		time.AfterFunc(unpaidHoldTime, func() { p.release(reserved) })
	} else {
		p.release(reserved)
	}
}

func (p *pendingFees) release(reserved feeUnits) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for signer, unitCount := range reserved {
		if p.unitsBySigner[signer] -= unitCount; p.unitsBySigner[signer] == 0 {
			delete(p.unitsBySigner, signer)
		}
	}
}
