package plan

import (
	"crypto/sha256"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// GenesisBalance is the initial balance of the admin, who funds the relays' owners, and of the sponsor.
	GenesisBalance protocol.Amount = 1 << 61
	// cartelReserve is each cartel owner's balance beyond its stake, so that its deposits never run out.
	cartelReserve protocol.Amount = 1 << 42
)

// Every key derives from the scenario's seed, so it is no secret. The beacon's key and the auditors' samples
// come from each process's own randomness.
func (p *Plan) deriveKey(name string, indexes ...int) identity.PrivateKey {
	return identity.NewKeyFromSeed(sha256.Sum256(fmt.Appendf(nil, "streamjury-sim/%d/%s/%d", p.Scenario.Seed, name, indexes)))
}

// GetAdminKey returns the network's admin key.
func (p *Plan) GetAdminKey() identity.PrivateKey { return p.deriveKey("admin") }

// GetSponsorKey returns the key of the only sponsor.
func (p *Plan) GetSponsorKey() identity.PrivateKey { return p.deriveKey("sponsor") }

// GetServiceKey returns the key of the sponsor's issuers and sentinels.
func (p *Plan) GetServiceKey() identity.PrivateKey { return p.deriveKey("service") }

// GetTokenSecret returns the secret of the sponsor's login system.
func (p *Plan) GetTokenSecret() []byte {
	secret := sha256.Sum256(fmt.Appendf(nil, "streamjury-sim/%d/token", p.Scenario.Seed))
	return secret[:]
}

// GetProcessKey returns the key of a ledger node, relay or publisher.
func (p *Plan) GetProcessKey(role Role, index int) identity.PrivateKey {
	return p.deriveKey("process/"+string(role), index)
}

// GetOwnerKey returns the owner key of a relay.
func (p *Plan) GetOwnerKey(relayIndex int) identity.PrivateKey {
	return p.deriveKey("owner", relayIndex)
}

// GetOwnerFunds returns the money that a relay's owner receives before it joins.
func (p *Plan) GetOwnerFunds(relayIndex int) protocol.Amount {
	relay := p.Pool.Relays[relayIndex]
	funds := relay.Stake + court.GetBond(p.Genesis.Parameters.Court)
	if relay.IsCartel {
		return funds + cartelReserve
	}
	return funds
}

// Counter names a ledger account whose balance tells the machines how far a run has come.
type Counter string

// The counters.
const (
	// CounterStreamsAssigned is 1 once every stream has its relays.
	CounterStreamsAssigned Counter = "streams_assigned"
	// CounterMachinesReady is the number of machines whose subscribers are connected.
	CounterMachinesReady Counter = "machines_ready"
	// CounterExported is 1 once the coordinator needs the ledger no longer.
	CounterExported Counter = "exported"
)

// GetTrackingCounter returns the counter that holds the encoded TrackedRelay with the given ordinal.
func GetTrackingCounter(ordinal int) Counter { return Counter(fmt.Sprint("tracked/", ordinal)) }

// GetReplayCounter returns the counter that receives the transfers that a cartel member replays.
func GetReplayCounter(relayIndex int) Counter { return Counter(fmt.Sprint("replay/", relayIndex)) }

// GetCounterKey returns the account of counter.
func (p *Plan) GetCounterKey(counter Counter) identity.PublicKey {
	return p.deriveKey("counter/" + string(counter)).Public()
}

// GetReplicaID returns the ID of the ledger node with the given index.
func GetReplicaID(ledgerIndex int) protocol.ReplicaID { return protocol.ReplicaID(ledgerIndex + 1) }

func (p *Plan) newGenesis() *apiv1.Genesis {
	parameters := genesis.NewParameters(p.GetEpochLength())
	parameters.MinStake = uint64(p.Scenario.Relays.StakeMin)
	parameters.Court = court.NewDefaultParameters(protocol.Amount(parameters.MinStake))
	parameters.Court.JurySize = uint32(p.Scenario.Run.JurySize)
	adminKey := p.GetAdminKey().Public()
	network := &apiv1.Genesis{
		FormatVersion: genesis.FormatVersion,
		Name:          p.Scenario.Name,
		AdminKey:      adminKey.Bytes(),
		Parameters:    parameters,
		Accounts: []*apiv1.Account{
			{Key: adminKey.Bytes(), Balance: uint64(GenesisBalance)},
			{Key: p.GetSponsorKey().Public().Bytes(), Balance: uint64(GenesisBalance)},
		},
	}
	for _, process := range p.Processes[RoleLedger] {
		key := p.GetProcessKey(RoleLedger, process.Index)
		network.Members = append(network.Members, genesis.NewMember(GetReplicaID(process.Index), key, process.SecondAddress, process.Address))
	}
	return network
}

// ListCounters returns every counter that can have a balance.
func (p *Plan) ListCounters() []Counter {
	counters := []Counter{CounterStreamsAssigned, CounterMachinesReady, CounterExported}
	for ordinal := range p.CountTrackedRelays() {
		counters = append(counters, GetTrackingCounter(ordinal))
	}
	for _, relay := range p.Pool.Relays {
		if relay.IsCartel {
			counters = append(counters, GetReplayCounter(relay.Index))
		}
	}
	return counters
}
