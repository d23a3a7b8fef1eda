package plan

import (
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// NoTable is the TableIndex of a tracked relay that is no dropper.
	NoTable = -1
	// trackingFieldBits holds any relay ID or index that a scenario's limits allow.
	trackingFieldBits = 18
)

// TrackedRelay is a dropper or a flag target. Every machine counts the deliveries that are assigned to it. Its ID and
// the selections "busiest" and "least_busy" depend on the ledger, so the coordinator announces it in a counter.
type TrackedRelay struct {
	workload.Dropper
	ID protocol.RelayID `json:"id"`
}

// IsDropper reports whether the relay has a [[dropper]] table.
func (t TrackedRelay) IsDropper() bool { return t.TableIndex != NoTable }

// EncodeAmount returns the balance that stands for t. It is never 0.
func (t TrackedRelay) EncodeAmount() int {
	return ((t.TableIndex-NoTable)<<trackingFieldBits|t.RelayIndex)<<trackingFieldBits | int(t.ID)
}

// DecodeTrackedRelay is the inverse of TrackedRelay.EncodeAmount.
func DecodeTrackedRelay(amount int) TrackedRelay {
	const mask = 1<<trackingFieldBits - 1
	return TrackedRelay{
		ID:      protocol.RelayID(amount & mask),
		Dropper: workload.Dropper{RelayIndex: amount >> trackingFieldBits & mask, TableIndex: amount>>(2*trackingFieldBits) + NoTable},
	}
}

// CountTrackedRelays returns an upper bound of the number of tracked relays.
func (p *Plan) CountTrackedRelays() int {
	count := p.Scenario.Cartel.FlagTargetCount
	for _, table := range p.Scenario.Droppers {
		count += table.Count
	}
	return count
}

// GetBehaviorSeed returns the seed of one relay's loss and misbehavior.
func (p *Plan) GetBehaviorSeed(relayIndex int) workload.Seed {
	return workload.Seed(p.Scenario.Seed).DeriveNamed("relay_behavior").Derive(relayIndex)
}

// NewDropperPolicy returns the policy of dropper. Its process and the report derive the same variant.
func (p *Plan) NewDropperPolicy(dropper workload.Dropper) *adversary.Dropper {
	seed := p.GetBehaviorSeed(dropper.RelayIndex).DeriveNamed("dropper")
	return adversary.NewDropper(p.Scenario, p.Scenario.Droppers[dropper.TableIndex], p.Pool.GetDropperStart(dropper), seed)
}
