// Package member is the deterministic core of what a ledger node learns from its peers outside the log: whether its
// history is the majority's, what time it is, and which rules each member implements. It runs the machine.Driver only
// while a majority has confirmed the node's history.
package member

import (
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// confirmationInterval is the period of the reports of a node that waits for confirmation.
const confirmationInterval = 100 * time.Millisecond

// Config configures a Core.
type Config struct {
	machine.DriverConfig
	MaxRulesVersion uint32
	// TrustsClock keeps the first reading of the wall clock even if it is far ahead of a running majority's clocks, or the relays'.
	TrustsClock bool
	// GetRootHash returns the root of the first recordCount records of the node's history.
	GetRootHash func(recordCount uint64) (protocol.Hash, error)
}

// Input describes a recovered node at one moment.
type Input struct {
	WallClock protocol.Timestamp
	// Uptime is a monotonic clock.
	Uptime time.Duration
	View   machine.View
	// Head is the history after the log entry at AppliedIndex, which is 0 if it is not known.
	Head         *apiv1.HistoryHead
	AppliedIndex uint64
	IsLeader     bool
	VoterIDs     []protocol.ReplicaID
	// TotalStake is that of the relays.
	TotalStake protocol.Amount

	IsMembershipFileUnwritable bool
}

// Status is immutable, and describes the last Step.
type Status struct {
	// IsConfirmed is true while a majority of the voters holds this node's history. Until then it must not answer.
	IsConfirmed bool
	// MedianClock is that of the running members, and ClockOffset the node's wall clock minus it.
	MedianClock protocol.Timestamp
	ClockOffset time.Duration
	// SealClockOffset is the node's wall clock minus the time of the next seal, as of the last Step in which a majority reported.
	SealClockOffset time.Duration
	// HasMajorityClocks is true if a majority reported in this Step, so that SealClockOffset is current.
	HasMajorityClocks bool
	// SealClockSpread is then the width of the range of times that a majority's clocks support.
	SealClockSpread time.Duration
	// AwaitsClocks is true while the node consents to no seal because a large step of the time is in dispute.
	AwaitsClocks bool
	// AgreeingPeerIDs lists, in ascending order, the running peers that are known to hold the same history.
	AgreeingPeerIDs []protocol.ReplicaID
	// Checkpoints and Equivocation are as in NodeStatus.
	Checkpoints  []*apiv1.Attestation
	Equivocation *apiv1.Equivocation

	// maxRulesVersions has an element for each member. It is 0 for one that does not report.
	maxRulesVersions map[protocol.ReplicaID]uint32
	// unwritableFileIDs lists the running members, this one included, that cannot write their membership files.
	unwritableFileIDs []protocol.ReplicaID
}

// CheckGrowth returns a *transaction.Rejection if a running member could not record a larger membership. The present
// members may become a minority, and only their membership files then keep them from continuing old data directories.
func (s Status) CheckGrowth() error {
	if len(s.unwritableFileIDs) == 0 {
		return nil
	}
	return transaction.Reject(transaction.Conflict,
		"ledger members %v cannot write their membership files; set membership_file to a writable path before the ledger grows", s.unwritableFileIDs)
}

// CheckRulesSupport returns a *transaction.Rejection unless every member is known to implement the rules of version.
func (s Status) CheckRulesSupport(version uint32) error {
	for _, id := range slices.Sorted(maps.Keys(s.maxRulesVersions)) {
		if maxVersion := s.maxRulesVersions[id]; maxVersion == 0 {
			return transaction.Reject(transaction.Conflict, "ledger member %d does not answer, so it may lack rules version %d", id, version)
		} else if maxVersion < version {
			return transaction.Reject(transaction.Conflict, "ledger member %d implements rules version %d, expected %d; upgrade it first", id, maxVersion, version)
		}
	}
	return nil
}

// Core is not safe for concurrent use.
type Core struct {
	config  Config
	driver  *machine.Driver
	clock   limitedClock
	dispute clockDispute
	peers   map[protocol.ReplicaID]*peer
	status  Status

	ledgerClock extrapolatedClock
	checkpoints checkpointExchange

	// startPeriodEnd is the uptime until which the peers' clocks can lower this node's; 0 before the first Step.
	startPeriodEnd time.Duration
	// startHead is the history at the first Step. It includes everything that the node's own disk supplied.
	startHead *apiv1.HistoryHead
	// isStartConfirmed is true once a majority has held startHead.
	isStartConfirmed bool
	// driverReport is the driver's last broadcast. Every report repeats it, because a report replaces the previous one.
	driverReport  []byte
	isReportDue   bool
	nextRequestAt time.Duration
}

// New returns the core of member config.ID.
func New(config Config) *Core {
	driver := machine.NewDriver(config.DriverConfig)
	return &Core{config: config, driver: driver, peers: map[protocol.ReplicaID]*peer{}, dispute: clockDispute{
		reportTimeout: driver.GetMaxClockLead(), keepaliveTimeout: 2 * genesis.GetPresenceInterval(config.Genesis.Parameters), ignoresRelays: config.TrustsClock,
	}}
}

// GetStatus returns the status as of the last Step.
func (c *Core) GetStatus() Status { return c.status }

// Receive accepts a payload from an authenticated member. It returns a repair message to the caller.
func (c *Core) Receive(uptime time.Duration, from protocol.ReplicaID, payload []byte) (*apiv1.RepairMessage, error) {
	report := new(apiv1.MemberReport)
	if err := report.UnmarshalVT(payload); err != nil {
		return nil, fmt.Errorf("decode report of member %d: %w", from, err)
	}
	if report.Repair != nil {
		return report.Repair, nil
	}
	if err := c.driver.ReceiveReport(from, payload); err != nil { // It limits the size.
		return nil, err
	}
	if c.peers[from] == nil {
		c.peers[from] = new(peer)
	}
	c.peers[from].record(uptime, report)
	c.checkpoints.receive(from, report.Checkpoints)
	// An unconfirmed node reports on its own timer, so two of them do not answer each other without end.
	c.isReportDue = c.isReportDue || report.AwaitsConfirmation && c.status.IsConfirmed
	return nil, nil
}

// EncodeRepair returns the payload that carries message. Send it only to one of Status.AgreeingPeerIDs, or in answer.
func EncodeRepair(message *apiv1.RepairMessage) []byte {
	encoded, _ := (&apiv1.MemberReport{Repair: message}).MarshalVT() // The generated encoder has no failure path.
	return encoded
}

// Step is machine.Driver.Step. After an error that wraps history.ErrDiverged the node must stop.
func (c *Core) Step(input Input) (actions machine.Actions, err error) {
	now := c.clock.advance(input.WallClock, input.Uptime, input.View.Time.Add(-c.driver.GetMaxClockLead()))
	running := c.listRunningPeers(input.Uptime)
	now = c.limitStartingClock(input, now, running)
	isConfirmed, err := c.compareHistories(input, running)
	c.checkpoints.step(c.config.DriverConfig, input.View, isConfirmed)
	c.status = c.newStatus(input, now, running, isConfirmed)
	c.ledgerClock.advance(input.View.Time, now, input.Uptime)
	bounds, hasMajority := c.computeSealTimeBounds(input, now, running)
	if c.status.HasMajorityClocks = hasMajority; hasMajority {
		c.status.SealClockOffset = input.WallClock.Sub(bounds.estimateSealTime(input.View.Time, c.driver.GetMaxClockLead()))
		c.status.SealClockSpread = bounds.latest.Sub(bounds.earliest)
	}
	c.driver.SetClocks(machine.Clocks{
		MajorityClock: bounds.earliest, MinSealTime: bounds.extrapolated, AreReportsStale: !hasMajority, IsDisputed: c.status.AwaitsClocks,
	})
	c.driver.SetSilentPeers(c.listSilentPeers(running))
	if err != nil {
		return actions, err
	}
	if isConfirmed {
		if actions, err = c.driver.Step(now, input.View, input.IsLeader); actions.Broadcast != nil {
			c.driverReport, c.isReportDue = actions.Broadcast, true
		}
	} else {
		if input.Uptime >= c.nextRequestAt {
			c.nextRequestAt, c.isReportDue = input.Uptime+confirmationInterval, true
		}
		actions.Timeout = c.nextRequestAt - input.Uptime
	}
	if c.isReportDue {
		c.isReportDue, actions.Broadcast = false, c.encodeReport(input, now)
	}
	return actions, err
}

// encodeReport relies on protobuf's rule that concatenated messages are merged.
func (c *Core) encodeReport(input Input, now protocol.Timestamp) []byte {
	own, _ := (&apiv1.MemberReport{
		ClockMs: int64(now), Head: input.Head, AppliedIndex: input.AppliedIndex, AwaitsConfirmation: !c.status.IsConfirmed,
		MaxRulesVersion: c.config.MaxRulesVersion, MembershipFileUnwritable: input.IsMembershipFileUnwritable,
		Checkpoints: c.checkpoints.own, ExtrapolatedTimeMs: int64(c.ledgerClock.getConfirmedTime(now, c.driver.GetMaxClockLead())),
	}).MarshalVT() // The generated encoder has no failure path.
	return slices.Concat(c.driverReport, own)
}

// listRunningPeers returns, in ascending order, the peers that have missed at most one report.
func (c *Core) listRunningPeers(uptime time.Duration) []protocol.ReplicaID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.peers)), func(id protocol.ReplicaID) bool {
		return uptime-c.peers[id].receivedAt > c.driver.GetMaxClockLead()
	})
}

// listSilentPeers returns the peers that have reported, but are not in running.
func (c *Core) listSilentPeers(running []protocol.ReplicaID) []protocol.ReplicaID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.peers)), func(id protocol.ReplicaID) bool { return slices.Contains(running, id) })
}

func (c *Core) newStatus(input Input, now protocol.Timestamp, running []protocol.ReplicaID, isConfirmed bool) Status {
	status := Status{
		IsConfirmed: isConfirmed, Checkpoints: c.checkpoints.own, Equivocation: c.checkpoints.equivocation, maxRulesVersions: c.collectRulesVersions(input, running),
	}
	clocks := []protocol.Timestamp{now}
	if input.IsMembershipFileUnwritable {
		status.unwritableFileIDs = append(status.unwritableFileIDs, c.config.ID)
	}
	for _, id := range running {
		peer := c.peers[id]
		if peer.latest.MembershipFileUnwritable {
			status.unwritableFileIDs = append(status.unwritableFileIDs, id)
		}
		clocks = append(clocks, peer.estimateClock(input.Uptime))
		if peer.latest.Head != nil && peer.agreedRecordCount >= c.startHead.RecordCount && !peer.contradicts {
			status.AgreeingPeerIDs = append(status.AgreeingPeerIDs, id)
		}
	}
	slices.Sort(status.unwritableFileIDs)
	slices.Sort(clocks)
	status.MedianClock = clocks[len(clocks)/2]
	status.AwaitsClocks = c.dispute.update(input, clocks)
	status.ClockOffset = input.WallClock.Sub(status.MedianClock)
	status.SealClockOffset = c.status.SealClockOffset
	return status
}

func (c *Core) collectRulesVersions(input Input, running []protocol.ReplicaID) map[protocol.ReplicaID]uint32 {
	memberIDs := slices.Clone(input.VoterIDs)
	for _, participant := range beacon.ListParticipants(input.View.BeaconState) {
		memberIDs = append(memberIDs, protocol.ReplicaID(participant.Id))
	}
	versions := map[protocol.ReplicaID]uint32{}
	for _, id := range memberIDs {
		if versions[id] = 0; slices.Contains(running, id) {
			versions[id] = max(c.peers[id].latest.MaxRulesVersion, 1)
		}
	}
	versions[c.config.ID] = c.config.MaxRulesVersion
	return versions
}
