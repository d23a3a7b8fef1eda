// Package plan derives a whole run from a scenario and a host list: its processes, addresses, keys and faults.
// Every process on every machine derives the same plan, in time and memory that do not grow with the subscribers.
package plan

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

const (
	// DefaultBasePort is the first listening port on each machine.
	DefaultBasePort = 10000
	// MaxPort keeps listeners below the ephemeral range, and below the source ports of audit connections.
	MaxPort = 16383

	// subscriptionsPerProcess keeps a subscriber process within 8,192 file descriptors while it fails over.
	subscriptionsPerProcess = 2500
	// subscriptionsPerSponsorNode sizes the issuers when no machine is dedicated to them.
	subscriptionsPerSponsorNode = 20_000
	// sponsorNodesPerSiteSet lets the sponsor nodes, and so the publishers, follow site_shares to a tenth.
	sponsorNodesPerSiteSet = 10
	// messagesPerPublisher is the rate that one publisher process signs and sends with a wide margin.
	messagesPerPublisher = 2000
)

// Role is a kind of process.
type Role string

// The roles.
const (
	RoleLedger     Role = "ledger"
	RoleSponsor    Role = "sponsor"
	RoleRelay      Role = "relay"
	RolePublisher  Role = "publisher"
	RoleSubscriber Role = "subscriber"
)

// ListRoles returns every role, in the order in which a machine starts them.
func ListRoles() []Role {
	return []Role{RoleLedger, RoleRelay, RoleSponsor, RolePublisher, RoleSubscriber}
}

// Input is everything from which a plan derives.
type Input struct {
	ScenarioText string `json:"scenario_text"`
	Hosts        []Host `json:"hosts"`
	BasePort     int    `json:"base_port"`
}

// Process is one planned process.
type Process struct {
	Role Role
	// Index counts the processes of one role.
	Index   int
	Machine int
	// Site does not apply to a subscriber process, whose subscribers each have their own.
	Site int
	// Address is the ledger API, the ticket issuer or the relay. SecondAddress is the ledger's peer port, the sentinel,
	// or the relay's WebSocket endpoint, which exists only when some subscribers use it.
	Address       string
	SecondAddress string
}

// GetName returns a name that is unique in the run.
func (p Process) GetName() string { return fmt.Sprintf("%s-%d", p.Role, p.Index) }

// ListAddresses returns the addresses of the process's listeners.
func (p Process) ListAddresses() []string {
	return slices.DeleteFunc([]string{p.Address, p.SecondAddress}, func(address string) bool { return address == "" })
}

// Plan is a whole run.
type Plan struct {
	Input
	// ID is the hash of Input. Results with different IDs belong to different runs.
	ID        protocol.Hash
	Scenario  *scenario.Scenario
	Streams   []workload.Stream
	Audience  *workload.Audience
	Pool      *workload.Pool
	Processes map[Role][]Process
	// CoordinatorMachine is the index of the host with DutyCoordinator.
	CoordinatorMachine int
	Genesis            *apiv1.Genesis
	Buckets            *Buckets

	seed workload.Seed
}

// New derives the plan of input.
func New(input Input) (*Plan, error) {
	config, err := scenario.Parse([]byte(input.ScenarioText))
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(input)
	if err != nil {
		return nil, err
	}
	plan := &Plan{
		Input:     input,
		ID:        sha256.Sum256(encoded),
		Scenario:  config,
		Streams:   workload.NewStreams(config),
		Pool:      workload.NewPool(config),
		Processes: map[Role][]Process{},
		seed:      workload.Seed(config.Seed).DeriveNamed("plan"),
	}
	plan.Audience = workload.NewAudience(config, plan.Streams)
	if coordinators := findMachines(input.Hosts, DutyCoordinator); len(coordinators) > 0 {
		plan.CoordinatorMachine = coordinators[0]
	}
	if len(findMachines(input.Hosts, DutyWorker)) == 0 {
		return nil, fmt.Errorf("none of the %d hosts is a worker", len(input.Hosts))
	}
	plan.assignProcesses()
	if err := plan.assignAddresses(); err != nil {
		return nil, err
	}
	plan.Buckets = newBuckets(config)
	plan.Genesis = plan.newGenesis()
	if err := genesis.Validate(plan.Genesis); err != nil {
		return nil, fmt.Errorf("the ledger refuses name, run.epoch_s, run.jury_size or relays.stake_min: %w", err)
	}
	return plan, nil
}

// GetStreamID returns the ledger's ID for a stream. The coordinator creates the streams in index order.
func GetStreamID(streamIndex int) protocol.StreamID { return protocol.StreamID(streamIndex + 1) }

// GetStream is the inverse of GetStreamID. It returns nil for an ID outside the plan.
func (p *Plan) GetStream(id protocol.StreamID) *workload.Stream {
	if id < 1 || int(id) > len(p.Streams) {
		return nil
	}
	return &p.Streams[id-1]
}

// GetIssuer returns the sponsor node that a stream's source names first.
func (p *Plan) GetIssuer(streamIndex int) Process {
	sponsors := p.Processes[RoleSponsor]
	return sponsors[int(GetStreamID(streamIndex))%len(sponsors)]
}

// RunsSentinel reports whether a sponsor node runs a sentinel. There is one for each shard, and at least one standby.
func (p *Plan) RunsSentinel(sponsorIndex int) bool {
	const relaysPerSentinel = 1000
	return p.Scenario.Sponsors.Sentinel && sponsorIndex <= divideRoundingUp(p.Scenario.Relays.Count, relaysPerSentinel)
}

// GetPublisher returns the process that publishes a stream.
func (p *Plan) GetPublisher(streamIndex int) Process {
	publishers := p.Processes[RolePublisher]
	return publishers[streamIndex%len(publishers)]
}

// ListPublishedStreams returns the streams of a publisher process.
func (p *Plan) ListPublishedStreams(publisherIndex int) []*workload.Stream {
	var streams []*workload.Stream
	for index := publisherIndex; index < len(p.Streams); index += len(p.Processes[RolePublisher]) {
		streams = append(streams, &p.Streams[index])
	}
	return streams
}

// ListSubscribers yields the subscribers of a subscriber process that have a subscription.
func (p *Plan) ListSubscribers(processIndex int) iter.Seq[workload.Subscriber] {
	return func(yield func(workload.Subscriber) bool) {
		for index := processIndex; index < p.Audience.CountSubscribers(); index += len(p.Processes[RoleSubscriber]) {
			if subscriber := p.Audience.GetSubscriber(index); len(subscriber.Subscriptions) > 0 && !yield(subscriber) {
				return
			}
		}
	}
}

// GetSubscriberSite returns the site of a subscriber.
func (p *Plan) GetSubscriberSite(subscriberIndex int) int {
	return p.Scenario.Network.SelectSite(p.seed.DeriveNamed("subscriber_site").Derive(subscriberIndex).GetUniform())
}

// GetClockOffset returns the skew of process's clock.
func (p *Plan) GetClockOffset(process Process) time.Duration {
	fraction := 2*p.seed.DeriveNamed("skew").DeriveNamed(process.GetName()).GetUniform() - 1
	return time.Duration(fraction * float64(p.GetMaxClockOffset()))
}

// GetMaxClockOffset returns network.clock_skew_ms.
func (p *Plan) GetMaxClockOffset() time.Duration {
	return time.Duration(p.Scenario.Network.ClockSkewMs * float64(time.Millisecond))
}

// GetEpochLength returns run.epoch_s.
func (p *Plan) GetEpochLength() time.Duration { return p.Scenario.Run.EpochS.Duration() }

// GetDuration returns run.duration_s.
func (p *Plan) GetDuration() time.Duration { return p.Scenario.Run.DurationS.Duration() }

// GetDrainTimeout returns how long a subscriber waits, after its planned end, for messages that it is still owed.
// A subscriber can tell a relay that conceals messages from an idle stream only after 1.5 heartbeat intervals.
func (p *Plan) GetDrainTimeout() time.Duration {
	return max(min(p.GetEpochLength()/3, 25*time.Second), 2*wire.GetHeartbeatInterval(p.GetEpochLength())+6*time.Second)
}

// IndexRelaysByAddress maps each relay's address, which is also in its ledger record, to its index.
func (p *Plan) IndexRelaysByAddress() map[string]int {
	indexes := make(map[string]int, len(p.Processes[RoleRelay]))
	for _, process := range p.Processes[RoleRelay] {
		indexes[process.Address] = process.Index
	}
	return indexes
}

// GetDrainEnd returns the time at which every subscription ends. A final best-effort phase is not worth draining.
func (p *Plan) GetDrainEnd() time.Duration {
	if p.Buckets.Phases[len(p.Buckets.Phases)-1].BestEffort {
		return p.GetDuration() + 3*time.Second
	}
	return p.GetDuration() + p.GetDrainTimeout()
}

// GetWithholdingDelay returns the time after an epoch's end by which the sponsor must have withheld its pay.
func (p *Plan) GetWithholdingDelay() time.Duration { return p.GetEpochLength() }
