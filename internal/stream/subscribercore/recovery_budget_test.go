package subscribercore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// publishEvenly publishes a batch each second, and spreads its copies over that second, as separate streams would be.
func (c *crowd) publishEvenly(batchCount int) {
	c.fanOutTime = time.Second
	c.publishBatches(batchCount, time.Second)
}

// cutWatchlist follows a stream with a batch each second, at loadPercent of the crowd's queue, and drops every packet for cutDuration.
func (c *crowd) cutWatchlist(subscriptionCount, loadPercent int, cutDuration time.Duration) {
	c.hasFullPackets, c.frame = true, make(wire.Frame, 1000)
	c.relayCount, c.packetRate = 5, float64(exchangePackets*subscriptionCount)/crowdSize*100/float64(loadPercent)
	for index := range subscriptionCount {
		c.schedule(c.roundTime(c.now.Add(time.Duration(index)*c.route.EpochLength/time.Duration(subscriptionCount))), c.addDevice)
	}
	c.advance(c.route.EpochLength * 11 / 10)
	c.publishEvenly(20)
	maxQueueDelay := c.maxQueueDelay
	c.maxQueueDelay, c.dialCount = -1, 0
	c.publishEvenly(int(cutDuration / time.Second))
	c.maxQueueDelay = maxQueueDelay
}

// checkRecovery requires that the dials after a cut end, and that every subscription is then within the deadline.
func (c *crowd) checkRecovery() error {
	c.publishEvenly(90)
	c.dialCount = 0
	c.publishEvenly(30)
	dueHead := c.batches[len(c.batches)-1-int(deadline/time.Second)].GetHead()
	late := slices.DeleteFunc(slices.Clone(c.devices), func(d *device) bool { return d.core.GetHead() >= dueHead })
	if c.dialCount > len(c.devices)/10 || len(late) > 0 {
		return fmt.Errorf("90 to 120 s after the cut: %d dials, and %d late subscriptions", c.dialCount, len(late))
	}
	return nil
}

func TestWatchlistRecoversFromACut(t *testing.T) {
	for _, loadPercent := range []int{50, 65} {
		for _, maxQueueDelay := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, time.Second} {
			t.Run(fmt.Sprintf("load of %d%%, queue of %v", loadPercent, maxQueueDelay), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(3) {
					c := newCrowd(t, seed, 0, maxQueueDelay)
					c.budget = new(RecoveryBudget)
					c.cutWatchlist(crowdSize, loadPercent, 8*time.Second)
					require.NoError(t, c.checkRecovery(), "seed %d", seed)
				}
			})
		}
	}
}

func TestCheckerFindsTheCongestionOfSeparateBudgets(t *testing.T) {
	t.Parallel()
	c := newCrowd(t, 1, 0, 100*time.Millisecond)
	c.cutWatchlist(crowdSize, 65, 8*time.Second)
	require.Error(t, c.checkRecovery())
}

func TestEmptyBudgetStillLeavesThePrimary(t *testing.T) {
	maxAdmissionDelay := wire.GetRetentionTime(epochLength) / admissionDelayDivisor
	for name, test := range map[string]struct {
		fault    behavior
		maxDelay time.Duration
	}{
		"killed":  {behavior{isDown: true}, time.Second},
		"dropper": {behavior{dropRate: 0.1}, time.Second},
		"frozen":  {behavior{isFrozen: true}, 2 * time.Second},
		"silent":  {behavior{isSilent: true}, maxAdmissionDelay + 2*time.Second},
		"late":    {behavior{liveDelay: deadline + time.Second}, maxAdmissionDelay + 2*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, 5)
			m.isBudgetExhausted = true
			m.subscribe(Config{Random: m.random.Float64})
			m.advance(epochLength / 2)
			m.publishBatches(100, fastInterval)
			m.relays[0].setBehavior(test.fault)
			m.publishBatches(int(4*time.Minute/fastInterval), fastInterval)
			m.advance(deadline + 2*time.Second)
			m.requireNoGap()
			require.NotEmpty(t, m.listActions(ActionReport))
			require.Less(t, m.getMaxDelay(), test.maxDelay)
		})
	}
}

func TestEmptyBudgetLosesNoMessageWhileOneRelayIsHonest(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed, 1+int(seed%7))
			m.isBudgetExhausted = true
			m.runRandomFaults(m.relays[m.random.IntN(len(m.relays))], false, Config{Random: m.random.Float64})
			require.Zero(t, m.requireDelivery())
		})
	}
}

func TestEmptyBudgetTriesEveryRelayWithinTheRetentionTime(t *testing.T) {
	for _, relayCount := range []int{3, 12, maxRelayCount} {
		m := newModel(t, 1, relayCount)
		m.isBudgetExhausted = true
		m.subscribe(Config{})
		m.publishBatches(20, time.Second)
		for _, relay := range m.relays[:relayCount-1] {
			stallRelay(relay)
		}
		m.publishBatches(int(wire.GetRetentionTime(epochLength)/time.Second), time.Second)
		m.requireNoGap()
		require.Less(t, m.getMaxDelay(), wire.GetRetentionTime(epochLength)*2/3)
	}
}

func TestSharedBudgetVector(t *testing.T) {
	c := newCrowd(t, 2, 0, 400*time.Millisecond) // This seed reaches the redial of a silent link.
	c.budget, c.recordsVector, c.route.EpochLength = new(RecoveryBudget), true, 40*time.Second
	c.cutWatchlist(6, 65, 8*time.Second)
	c.publishEvenly(20)
	c.core = c.devices[0].core
	requireVector(t, "shared_budget_after_a_cut", c.model)
}

// A primary that could empty the budget could withhold the client's other streams.
func TestPrimaryCannotEmptyTheBudget(t *testing.T) {
	for name, misbehave := range map[string]func(*model){
		"replayed frames": func(m *model) {
			m.relays[0].sendLive(LinkEvent{Kind: LinkStatus, IsStalled: true})
			m.setBehaviors(m.relays[1:], behavior{isDown: true})
			for range 2000 {
				m.relays[0].sendLive(LinkEvent{Kind: LinkFrame, Header: m.batches[0]})
			}
			m.advance(time.Second)
		},
		"timeouts beside a backup": func(m *model) {
			freezeRelay(m.relays[0])
			for range 150 {
				m.core.config.Budget.recordFrame(m.now, m.core.getRelayKey(m.core.relays[0]), 0) // It answers on another link.
				m.publishBatches(1, 400*time.Millisecond)
				require.False(m.t, m.core.config.Budget.isEmpty(m.now))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, 5)
			m.subscribe(Config{})
			m.publishBatches(20, fastInterval)
			misbehave(m)
			require.False(t, m.core.config.Budget.isEmpty(m.now))
		})
	}
}
