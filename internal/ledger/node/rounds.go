package node

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/history"
	"github.com/streamjury/streamjury/internal/ledger/machine"
	"github.com/streamjury/streamjury/internal/ledger/member"
	"github.com/streamjury/streamjury/internal/ledger/replica"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
)

// reportQueueLength holds several rounds of reports from every peer. A dropped report is repeated a round later.
const reportQueueLength = 64

// clockWarningOffset exceeds the tolerated clock error of two hosts plus the delay of a report.
const clockWarningOffset = 10 * time.Second

type peerReport struct {
	from    protocol.ReplicaID
	payload []byte
}

// roundRunner connects the deterministic member.Core, which compares histories, seals and reveals rounds and generates
// keys, to the clocks and the replica.
type roundRunner struct {
	core          *member.Core
	ledger        *sharedLedger
	now           func() time.Time
	startTime     time.Time
	logger        *slog.Logger
	reports       chan peerReport
	relayClocks   chan member.RelayClock
	statusChanged chan struct{}
	// repairs passes the peers' repair messages to the scrubRunner.
	repairs chan peerRepair
	status  atomic.Pointer[member.Status]
	// sealTimeAtStart is the time of the next seal as of the last step with a majority's clocks, less the uptime then; 0 before the first.
	sealTimeAtStart atomic.Int64
	// firstMajorityRound was the sealed round at that first step, and firstMajorityAt the uptime.
	firstMajorityRound atomic.Uint64
	firstMajorityAt    time.Duration
	// isSealTimeSettled becomes true once no further member's clock is expected to correct sealTimeAtStart.
	isSealTimeSettled atomic.Bool
	parameters        *apiv1.Parameters

	clockWarning, disputeWarning rate.Sometimes
}

func newRoundRunner(config *Config, id protocol.ReplicaID, ledger *sharedLedger) *roundRunner {
	r := &roundRunner{
		core: member.New(member.Config{
			DriverConfig:    machine.DriverConfig{Genesis: config.Genesis, ID: id, NodeKey: config.Key, Random: rand.Reader},
			MaxRulesVersion: state.MaxRulesVersion, TrustsClock: config.TrustsClock, GetRootHash: ledger.GetHistory().GetRootHash,
		}),
		ledger:         ledger,
		parameters:     config.Genesis.Parameters,
		now:            config.Now,
		startTime:      time.Now(),
		logger:         config.Logger,
		reports:        make(chan peerReport, reportQueueLength),
		relayClocks:    make(chan member.RelayClock, relayClockQueueLength),
		statusChanged:  make(chan struct{}, 1),
		repairs:        make(chan peerRepair, repairQueueLength),
		clockWarning:   rate.Sometimes{Interval: time.Minute},
		disputeWarning: rate.Sometimes{Interval: time.Minute},
	}
	r.status.Store(&member.Status{})
	return r
}

func (r *roundRunner) enqueueReport(from protocol.ReplicaID, payload []byte) {
	select {
	case r.reports <- peerReport{from: from, payload: payload}:
	default:
	}
}

func (r *roundRunner) notifyStatus(replica.Status) {
	select {
	case r.statusChanged <- struct{}{}:
	default:
	}
}

// run returns an error if this node's history differs from the majority's.
func (r *roundRunner) run(ctx context.Context, log *replica.Replica) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		// The status is read first: a leader's status implies that the summary has every entry of earlier terms.
		status := log.GetStatus()
		current := r.ledger.summary.Load()
		if status.IsRecovered {
			timeout, err := r.step(log, current, status.IsLeader)
			if err != nil {
				return err
			}
			timer.Reset(timeout)
		}
		select {
		case <-ctx.Done():
			return nil
		case report := <-r.reports:
			r.receiveReport(report)
		case <-current.superseded:
		case <-r.statusChanged:
		case <-timer.C:
		}
	}
}

func (r *roundRunner) receiveReport(report peerReport) {
	repair, err := r.core.Receive(time.Since(r.startTime), report.from, report.payload)
	if err != nil {
		r.logger.Warn("ignoring a member's report", "error", err)
	} else if repair != nil {
		select {
		case r.repairs <- peerRepair{from: report.from, message: repair}:
		default:
		}
	}
}

// recordSealTime follows a step with a majority's clocks. If those disagree, either may be wrong, so the estimate waits for another
// member's. It waits for an epoch, after which the ledger still accepts evidence for the outage.
func (r *roundRunner) recordSealTime(input member.Input, status member.Status) {
	if r.sealTimeAtStart.Load() == 0 {
		r.firstMajorityAt = input.Uptime
		r.firstMajorityRound.Store(uint64(input.View.SealedRound))
	}
	r.sealTimeAtStart.Store(int64(input.WallClock.Add(-status.SealClockOffset - input.Uptime)))
	if status.SealClockSpread <= genesis.GetPresenceInterval(r.parameters)/2 || input.Uptime-r.firstMajorityAt >= protocol.GetEpochLength(r.parameters) {
		r.isSealTimeSettled.Store(true)
	}
}

func (r *roundRunner) step(log *replica.Replica, current *summary, isLeader bool) (timeout time.Duration, err error) {
	input := member.Input{
		View: current.view, TotalStake: protocol.Amount(current.status.TotalStake), IsLeader: isLeader, VoterIDs: log.ListVoters(),
		IsMembershipFileUnwritable: log.IsMembershipFileUnwritable(),
	}
	for range len(r.relayClocks) {
		r.core.ObserveRelayClock(time.Since(r.startTime), <-r.relayClocks)
	}
	input.Head, input.AppliedIndex = r.ledger.getHead()
	input.WallClock, input.Uptime = protocol.NewTimestamp(r.now()), time.Since(r.startTime)
	actions, err := r.core.Step(input)
	status := r.core.GetStatus()
	if status.HasMajorityClocks {
		r.recordSealTime(input, status)
	}
	if previous := r.status.Swap(&status); previous.Equivocation == nil && status.Equivocation != nil {
		r.logger.Error("members have signed different histories; `streamjury verify --follow` saves the proof", "round", status.Equivocation.Round)
	}
	if errors.Is(err, history.ErrDiverged) {
		return 0, err
	} else if err != nil {
		r.logger.Warn("beacon step failed and will be repeated", "error", err)
	}
	if status.ClockOffset.Abs() > clockWarningOffset {
		r.clockWarning.Do(func() {
			r.logger.Warn("this host's clock differs from the ledger's", "clock_offset", status.ClockOffset)
		})
	}
	if status.AwaitsClocks {
		r.disputeWarning.Do(func() {
			r.logger.Warn("rounds wait until the members' and the relays' clocks confirm a large step of the ledger's time; check the hosts' clocks",
				"ledger_time", current.view.Time.Time(), "median_clock", status.MedianClock.Time())
		})
	}
	for _, proposal := range actions.Proposals {
		log.Submit(proposal, nil)
	}
	if actions.Broadcast != nil {
		log.Broadcast(actions.Broadcast)
	}
	return actions.Timeout, nil
}
