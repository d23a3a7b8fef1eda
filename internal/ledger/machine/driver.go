package machine

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/attestation"
	"github.com/streamjury/streamjury/internal/ledger/beacon"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// proposalTimeout is how long a proposal may stay unapplied before the driver repeats it.
	proposalTimeout = time.Second
	// maxReportSize bounds a peer's MemberReport, which holds up to maxUnrevealedRounds shares.
	maxReportSize = 4 << 10
)

// View is the part of a Machine that a Driver needs. It must reflect applied entries only: the driver signs a
// round as soon as a View lists it.
type View struct {
	RulesVersion        uint32
	Scope               attestation.Scope
	BeaconState         *apiv1.BeaconState
	UnsignedCheckpoints []*apiv1.LedgerCheckpoint
	// IgnoredReveal, unless nil, says why a reveal of the oldest unsigned round was ignored.
	IgnoredReveal error
	SealedRound   protocol.Round
	Time          protocol.Timestamp
	// NextEpochEnd is 0 until the network is launched.
	NextEpochEnd protocol.Timestamp
}

// DriverConfig configures a Driver.
type DriverConfig struct {
	Genesis *apiv1.Genesis
	ID      protocol.ReplicaID
	NodeKey identity.PrivateKey
	// Curve defaults to BLS12-381. Only simulations set it.
	Curve beacon.Curve
	// Random supplies the secrets of this member's deals.
	Random io.Reader
}

// Actions is the work that one Step requests. All of it may be lost; the driver repeats what is still needed.
type Actions struct {
	// Proposals are encoded entries for the log.
	Proposals [][]byte
	// Broadcast, unless nil, goes to every other member's Driver.ReceiveReport.
	Broadcast []byte
	// Timeout is the longest wait before the next Step.
	Timeout time.Duration
}

// Driver runs one node's part in sealing rounds, revealing them and generating keys. It holds no durable state.
// All pairing arithmetic of a running ledger happens in Step, a few milliseconds per round, so it belongs on a
// goroutine other than the one that applies entries. It is not safe for concurrent use.
type Driver struct {
	id          protocol.ReplicaID
	nodeKey     identity.PrivateKey
	roundLength time.Duration
	scheme      beacon.Scheme
	member      *beacon.Member

	// reports holds the newest report of each member, this one included.
	reports    map[protocol.ReplicaID]*apiv1.MemberReport
	reportedAt protocol.Timestamp
	// windowSubject is the round and the session of the last SealWindow; zero if the last report had none.
	windowSubject [2]uint64
	clocks        Clocks
	// silentPeerIDs lists the members that have stopped reporting.
	silentPeerIDs []protocol.ReplicaID

	// firstLedRound is the first round that this member seals as the leader; 0 while it is not the leader.
	firstLedRound protocol.Round

	lastSeal, lastReveal, lastKeygen proposal
}

// proposal remembers the subject (a round, or a phase of a session) of the newest proposal of one kind.
type proposal struct {
	subject    [2]uint64
	proposedAt protocol.Timestamp
}

func (p proposal) isInFlight(subject [2]uint64, now protocol.Timestamp) bool {
	return p.subject == subject && isWithin(now, p.proposedAt, proposalTimeout)
}

// isWithin is false once the clock has jumped back before start, so that no timer outlasts its duration.
func isWithin(now, start protocol.Timestamp, duration time.Duration) bool {
	return now >= start && now < start.Add(duration)
}

// NewDriver returns the driver of member config.ID.
func NewDriver(config DriverConfig) *Driver {
	scheme := beacon.NewScheme(genesis.GetNetworkID(config.Genesis), config.Curve)
	return &Driver{
		id:          config.ID,
		nodeKey:     config.NodeKey,
		roundLength: time.Duration(config.Genesis.GetParameters().GetRoundMs()) * time.Millisecond,
		scheme:      scheme,
		member:      beacon.NewMember(scheme, config.ID, config.NodeKey, config.Random),
		reports:     map[protocol.ReplicaID]*apiv1.MemberReport{config.ID: {}},
	}
}

// ReceiveReport accepts the Broadcast of an authenticated member.
func (d *Driver) ReceiveReport(from protocol.ReplicaID, payload []byte) error {
	if len(payload) > maxReportSize {
		return fmt.Errorf("report of member %d has %d bytes, the limit is %d", from, len(payload), maxReportSize)
	}
	report := &apiv1.MemberReport{}
	if err := report.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode report of member %d: %w", from, err)
	}
	if from != d.id {
		d.reports[from] = report
	}
	return nil
}

// Step returns the work that is due. Call it after view or isLeader changes, after ReceiveReport, and when
// Actions.Timeout has passed; extra calls are cheap. The actions are valid even with an error, which is for logging.
func (d *Driver) Step(now protocol.Timestamp, view View, isLeader bool) (Actions, error) {
	d.pruneRemovedMembers(view)
	if !isLeader {
		d.firstLedRound = 0
	} else if d.firstLedRound == 0 {
		d.firstLedRound = view.SealedRound + 1
	}
	actions := Actions{Timeout: min(d.roundLength, proposalTimeout)}
	err := errors.Join(d.proposeKeygenStep(now, view, &actions), d.broadcastReport(now, view, &actions))
	if isLeader && view.BeaconState.GetActive() != nil {
		d.proposeSeal(now, view, &actions)
		err = errors.Join(err, d.proposeReveal(now, view, &actions))
	}
	return actions, err
}

func (d *Driver) pruneRemovedMembers(view View) {
	participants := beacon.ListParticipants(view.BeaconState)
	maps.DeleteFunc(d.reports, func(id protocol.ReplicaID, _ *apiv1.MemberReport) bool {
		return id != d.id && !slices.ContainsFunc(participants, func(member *apiv1.LedgerMember) bool { return member.Id == uint64(id) })
	})
}

func (d *Driver) proposeKeygenStep(now protocol.Timestamp, view View, actions *Actions) error {
	pending := view.BeaconState.GetPending()
	phase := [2]uint64{pending.GetSessionId(), uint64(len(pending.GetCommitments()))}
	if d.lastKeygen.isInFlight(phase, now) || d.isNewHolderAbsent(view.BeaconState) && !beacon.IsCandidate(view.BeaconState, uint64(d.id)) {
		return nil
	}
	message, err := d.member.CreateKeygenMessage(view.BeaconState)
	if message != nil || err != nil {
		d.lastKeygen = proposal{subject: phase, proposedAt: now}
	}
	if message != nil {
		actions.addProposal(&apiv1.Entry{Kind: &apiv1.Entry_Keygen{Keygen: message}})
	}
	return err
}

// isNewHolderAbsent delays a rotation until every added member runs, unless the new key tolerates more crashes than the active
// one. A member that never starts counts toward the new key's threshold, and so uses up the fault tolerance of the others.
func (d *Driver) isNewHolderAbsent(state *apiv1.BeaconState) bool {
	return state.GetActive() != nil && slices.ContainsFunc(state.GetPending().GetHolders(), func(holder *apiv1.LedgerMember) bool {
		return d.reports[protocol.ReplicaID(holder.Id)] == nil && !slices.ContainsFunc(state.Active.Holders, holder.EqualVT)
	}) && d.countToleratedCrashes(state.Pending) <= d.countToleratedCrashes(state.Active)
}

// SetSilentPeers gives the next Step the members whose newest report is too old to show that they run.
func (d *Driver) SetSilentPeers(ids []protocol.ReplicaID) { d.silentPeerIDs = ids }

// countToleratedCrashes returns the number of running holders, less the threshold.
func (d *Driver) countToleratedCrashes(sharing *apiv1.KeySharing) int {
	count := -beacon.GetThreshold(len(sharing.Holders))
	for _, holder := range sharing.Holders {
		if id := protocol.ReplicaID(holder.Id); d.reports[id] != nil && !slices.Contains(d.silentPeerIDs, id) {
			count++
		}
	}
	return count
}

func (a *Actions) addProposal(entry *apiv1.Entry) {
	a.Proposals = append(a.Proposals, encodeMessage(entry))
}
