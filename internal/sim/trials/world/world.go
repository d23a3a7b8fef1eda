// Package world runs one scenario in virtual time, on one goroutine, reproducibly from a seed.
//
// Production code makes the decisions: the ledger state with its court, draw and settlement; the audit cores; the link
// classifier inside each sample; the issuer's planner, counter and claims; and the subscribers' policy for reports and receipts. Package adversary makes the
// attackers' decisions. This package models what lies between them: replication is a fixed delay, the beacon is a seeded
// hash, and relays and a subscriber's failover are reduced to their effect on single frames. Every WebSocket
// URL is ws://, as on several real machines, so a skip on it counts only as a path fault.
package world

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// Config describes one run.
type Config struct {
	Scenario *scenario.Scenario
	// Traffic must have the streams and warm-up of Scenario, and at least its duration. Its seed may differ.
	Traffic *Traffic
	// Seed fixes what a scenario's seed does not: the beacon and the auditors' samples.
	Seed uint64
	// MeasuresJurorError keeps a jury of honest jurors, outside the court, on every relay with a poor link.
	MeasuresJurorError bool
	// OutageRelayCount honest relays have the faults of Outage.
	Outage           adversary.OutageConfig
	OutageRelayCount int
	// SubscriberStart is the mode that every subscriber shows its relay.
	SubscriberStart apiv1.Start
	// EndsAtLastEjection ends the run once every dropper is ejected. Up to then it is the same run.
	EndsAtLastEjection bool
}

type world struct {
	clock
	config   Config
	scenario *scenario.Scenario
	traffic  *Traffic
	seed     workload.Seed
	random   *rand.Rand
	pool     *workload.Pool
	audience *workload.Audience
	result   *Result
	// failure is the first error of a step that must succeed.
	failure error

	epochLength time.Duration
	// roundTrip is the time of one exchange between two processes.
	roundTrip time.Duration

	ledger       *state.State
	requestCount uint64
	adminKey     identity.PublicKey
	// sponsorKey is also the sponsor's service key and its publisher key.
	sponsorKey       identity.PublicKey
	withholdingLimit float64
	issuer           issuer

	// relays has the order of pool.Relays. relaysByID[0] is nil.
	relays     []*relay
	relaysByID []*relay
	streams    []stream
	// sentinels holds the shards, and is empty when the sponsor runs no sentinel.
	sentinels []*auditor
	// unchargedReceiptCount is the withholding receipts since the last ChargeAuditBudget of the issuer.
	unchargedReceiptCount uint64
	// batchesUntilLoss counts down to the next batch that a relay without a policy loses for one subscriber.
	batchesUntilLoss float64
	// partition is the zero value while there is none.
	partition partition
}

// Run runs config to its end, or until ctx ends.
func Run(ctx context.Context, config Config) (*Result, error) {
	if omitted := RemoveUnmodelledFaults(new(*config.Scenario)); len(omitted) > 0 {
		return nil, fmt.Errorf("virtual time does not model %q", omitted)
	}
	seed := workload.Seed(config.Seed).DeriveNamed("world")
	w := &world{
		clock:  newClock(time.Duration(config.Traffic.firstSecond) * time.Second),
		config: config, scenario: config.Scenario, traffic: config.Traffic, seed: seed, random: seed.NewRandom(),
		pool: workload.NewPool(config.Scenario), audience: workload.NewAudience(config.Scenario, config.Traffic.streams),
		epochLength: config.Scenario.Run.EpochS.Duration(),
		roundTrip:   time.Millisecond + scenario.Seconds(config.Scenario.Network.SiteRTTMs/1000).Duration(),
		relaysByID:  []*relay{nil},
	}
	w.result, w.withholdingLimit = newResult(int(w.scenario.Run.DurationS)), float64(w.audience.GetWithholdingLimit())
	w.result.WarmupDeliveries = make([]float64, -w.traffic.firstSecond)
	w.createIssuer()
	if err := w.startLedger(); err != nil {
		return nil, err
	}
	w.joinAudiences()
	w.startRelays()
	w.schedulePartitions()
	w.scheduleRelayOutages()
	w.startCartel()
	w.startIssuer()
	w.startAuditors()
	w.schedulePublisherRestarts()
	w.scheduleSponsorRestarts()
	w.startReceipts()
	w.batchesUntilLoss = w.drawLossGap()
	for index, frames := range w.traffic.seconds[:len(w.result.Seconds)-w.traffic.firstSecond] {
		second := time.Duration(w.traffic.firstSecond+index) * time.Second
		for _, published := range frames {
			w.advanceTo(second + time.Duration(published.offset))
			w.publishFrame(&w.streams[published.streamIndex], int(published.messageCount))
		}
		w.advanceTo(second + time.Second)
		if w.failure != nil || ctx.Err() != nil {
			break
		}
		if config.EndsAtLastEjection && w.result.hasEveryOutcome() {
			w.result.IsTruncated, w.result.Seconds = true, w.result.Seconds[:w.now/time.Second]
			break
		}
	}
	w.recordFailure(ctx.Err())
	w.recordFailure(w.ledger.CheckInvariants())
	if w.failure != nil {
		return nil, fmt.Errorf("scenario %q with seed %d at %s: %w", w.scenario.Name, config.Seed, w.now, w.failure)
	}
	w.completeResult()
	return w.result, nil
}

func (w *world) recordFailure(err error) {
	if w.failure == nil {
		w.failure = err
	}
}

// newRandom returns an independent generator.
func (w *world) newRandom() *rand.Rand { return workload.Seed(w.random.Uint64()).NewRandom() }

// drawDelay returns a uniform duration below limit.
func (w *world) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit)))
}

// getEpochIndex returns the current epoch's number less 1. The warm-up counts as the first epoch.
func (w *world) getEpochIndex() int { return int(max(0, w.now) / w.epochLength) }
