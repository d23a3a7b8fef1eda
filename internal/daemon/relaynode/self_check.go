package relaynode

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/audit/auditnode"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
)

const (
	// maxLinkCheckInterval applies to epochs of 10 minutes or more.
	maxLinkCheckInterval = 10 * time.Second
	// maxSkipStayEpochs ends the doubling of the time in maintenance after skips. As long a time without skips resets it.
	maxSkipStayEpochs = 144
)

// selfCheck takes the relay off its streams while its process skips batches or its link loses packets, before an auditor can
// prove that. No subscriber's word or behavior is evidence of either.
type selfCheck struct {
	config      Config
	ledger      *client.Client
	view        *view.View
	maintenance *autoMaintenance
	interval    time.Duration
	// readSegments and measurePath reach the kernel.
	readSegments func() (segmentCounts, error)
	measurePath  func(context.Context, *apiv1.RelayEndpoint) (float64, bool)

	selfLoss, linkLoss prometheus.Gauge
	// excessiveSkips holds a value after an excessive result.
	excessiveSkips chan struct{}

	// Only run uses the fields below.
	trigger      linkTrigger
	witnesses    []witness
	witnessEpoch uint64
}

func newSelfCheck(config Config, ledger *client.Client, ledgerView *view.View, checkRegistration func(context.Context, *apiv1.Relay) error) *selfCheck {
	addGauge := func(name, help string) prometheus.Gauge {
		return promauto.With(config.Metrics).NewGauge(prometheus.GaugeOpts{Name: "streamjury_relay_" + name, Help: help})
	}
	interval := min(maxLinkCheckInterval, config.getEpochLength()/60)
	return &selfCheck{
		config: config, ledger: ledger, view: ledgerView, interval: interval, excessiveSkips: make(chan struct{}, 1), readSegments: readHostSegments,
		measurePath: func(ctx context.Context, endpoint *apiv1.RelayEndpoint) (float64, bool) {
			return measurePath(ctx, config.Dial, endpoint)
		},
		maintenance: &autoMaintenance{
			config: config, ledger: ledger, view: ledgerView, checkRegistration: checkRegistration,
			isEntered: addGauge("auto_maintenance", "1 while the relay is in a maintenance that its daemon started."),
		},
		selfLoss: addGauge("self_loss_ratio", "Share of the recent deliveries that the relay skipped or altered, by its samples of itself."),
		linkLoss: addGauge("link_loss_ratio", "Share of the pings that lose a packet on the paths to most other relays; 0 while the host retransmits little."),
	}
}

func (c *selfCheck) addSample(result audit.SelfSampled) {
	if c.selfLoss.Set(result.LossRatio); result.IsExcessive {
		select {
		case c.excessiveSkips <- struct{}{}:
		default:
		}
	}
}

// run returns when ctx ends.
func (c *selfCheck) run(ctx context.Context) {
	// Nothing tests the process while it has no stream. An epoch later its allowance is whole again.
	var skipStay time.Duration
	var returnedAt time.Time
	for ctx.Err() == nil {
		if isLink := c.waitForFault(ctx); ctx.Err() != nil {
			return
		} else if c.maintenance.isInView() || isLink && c.maintenance.enter(ctx, "the relay's link loses packets") {
			c.leaveAfterRecovery(ctx, 0, true)
		} else if !isLink && c.maintenance.enter(ctx, "the relay skips messages") {
			maxStay := maxSkipStayEpochs * c.config.getEpochLength()
			if skipStay = min(2*skipStay, maxStay); time.Since(returnedAt) > maxStay {
				skipStay = c.config.getEpochLength()
			}
			c.leaveAfterRecovery(ctx, skipStay, false)
			returnedAt = time.Now()
			c.selfLoss.Set(0)
			select {
			case <-c.excessiveSkips: // It preceded the maintenance.
			default:
			}
		}
	}
}

// waitForFault lets a skip interrupt a test of the link. It also returns when the ledger shows an automatic maintenance, as after a
// restart of the daemon or a restore of the ledger.
func (c *selfCheck) waitForFault(ctx context.Context) (isLink bool) {
	linkContext, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	linkFault := make(chan struct{})
	watcher.Go(func() {
		if err := c.waitForLinkFault(linkContext); err == nil {
			close(linkFault)
		} else if linkContext.Err() == nil {
			c.config.Logger.Warn("the relay cannot watch its link for packet loss", "error", err)
		}
	})
	for ticks := time.Tick(c.interval); ; {
		select {
		case <-linkFault:
			return true
		case <-ticks:
			if c.maintenance.isInView() {
				return true
			}
		case <-c.excessiveSkips:
			return false
		case <-ctx.Done():
			return false
		}
	}
}

func (c *selfCheck) waitForLinkFault(ctx context.Context) (err error) {
	if c.trigger.previous, err = c.readSegments(); err != nil {
		return err
	}
	for lossyCount := 0; retry.Sleep(ctx, c.interval) == nil; {
		counts, err := c.readSegments()
		if err != nil {
			continue // A process without a free descriptor fails for a moment.
		}
		var loss float64
		if c.trigger.addCounts(counts) && c.isPeerPathLossy(ctx) {
			loss, _ = c.measureLink(ctx)
		}
		if c.linkLoss.Set(loss); loss < maxLinkLoss {
			lossyCount = 0
		} else if lossyCount++; lossyCount >= lossyCheckCount && ctx.Err() == nil {
			return nil
		}
	}
	return ctx.Err()
}

// isPeerPathLossy tests the path to one random stream peer, which needs no ledger query.
func (c *selfCheck) isPeerPathLossy(ctx context.Context) bool {
	snapshot, peerCount := c.view.GetSnapshot(), 0
	var drawn *apiv1.RelayEndpoint
	for _, route := range snapshot.Routes {
		for _, peer := range route.GetRelays() {
			if id := peer.GetRelayId(); id != 0 && id != snapshot.Relay.GetId() {
				if peerCount++; rand.IntN(peerCount) == 0 {
					drawn = peer
				}
			}
		}
	}
	if drawn == nil {
		return false
	}
	loss, isMeasured := c.measurePath(ctx, drawn)
	if isMeasured && loss <= recoveredLinkLoss {
		c.trigger.recordCleanTest()
	}
	return loss > recoveredLinkLoss
}

// measureLink returns false while it has no witnesses.
func (c *selfCheck) measureLink(ctx context.Context) (loss float64, isMeasured bool) {
	// New witnesses for each test would let colluders repeat it until they are drawn.
	if epoch := c.view.GetSnapshot().Status.GetEpoch(); epoch != c.witnessEpoch {
		witnesses, err := c.fetchWitnesses(ctx, protocol.Epoch(epoch))
		if err != nil {
			c.config.Logger.Debug("cannot draw the witnesses of a link test", "error", err)
		} else {
			c.witnesses, c.witnessEpoch = witnesses, epoch
		}
	}
	loss = measureSharedLoss(c.witnesses, func(endpoint *apiv1.RelayEndpoint) (float64, bool) { return c.measurePath(ctx, endpoint) })
	return loss, c.witnessEpoch != 0 && ctx.Err() == nil
}

func (c *selfCheck) fetchWitnesses(ctx context.Context, epoch protocol.Epoch) ([]witness, error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerTimeout)
	defer cancel()
	ids, stakes, err := auditnode.ListStakes(ctx, c.ledger, epoch, protocol.RelayID(c.view.GetSnapshot().Relay.GetId()))
	witnesses := make([]witness, 0, witnessDrawCount)
	var queries errgroup.Group
	for index, drawCount := range drawWitnesses(stakes) {
		witnesses = append(witnesses, witness{drawCount: drawCount})
		drawn := &witnesses[len(witnesses)-1]
		queries.Go(func() error {
			record, err := c.ledger.GetRelay(ctx, ids[index])
			drawn.endpoint = newEndpoint(record)
			return err
		})
	}
	return witnesses, errors.Join(err, queries.Wait())
}

// leaveAfterRecovery returns when the relay's maintenance has ended, belongs to its operator, or ctx ends.
func (c *selfCheck) leaveAfterRecovery(ctx context.Context, minStay time.Duration, testsLink bool) {
	for leaveAt := time.Now().Add(minStay); retry.Sleep(ctx, c.interval) == nil && c.maintenance.isOwn(ctx); {
		if time.Now().Before(leaveAt) {
			continue
		}
		if testsLink {
			loss, isMeasured := c.measureLink(ctx)
			if c.linkLoss.Set(loss); !isMeasured || loss > recoveredLinkLoss {
				continue
			}
		}
		if c.maintenance.leave(ctx) {
			return
		}
	}
}
