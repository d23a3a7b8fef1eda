package subscribercore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/expectedfailure"
)

// The stream needs a third of the queue's rate. Devices must return to that after a period with less.
func TestCrowdRecoversFromCongestion(t *testing.T) {
	const packetRate, meanInterval = 1.2, 5 * time.Second
	for _, maxQueueDelay := range []time.Duration{200 * time.Millisecond, time.Second, 20 * time.Second} {
		for name, disturb := range map[string]func(*crowd){
			"a tenth of the rate": func(c *crowd) { c.packetRate /= 10 },
			"outage":              func(c *crowd) { c.maxQueueDelay = -1 },
		} {
			t.Run(fmt.Sprintf("%s, queue of %v", name, maxQueueDelay), func(t *testing.T) {
				t.Parallel()
				c := newCrowd(t, 1, packetRate, maxQueueDelay)
				c.route.Deadline = 10 * time.Second
				for index := range time.Duration(crowdSize) {
					c.schedule(c.now.Add(50*time.Second*index/crowdSize), c.addDevice)
				}
				c.publishFor(80*time.Second, meanInterval)
				disturb(c)
				c.publishFor(40*time.Second, meanInterval)
				require.Greater(t, c.dialCount, 2*crowdSize)

				c.packetRate, c.maxQueueDelay = packetRate, maxQueueDelay
				c.publishFor(3*time.Minute, meanInterval)
				c.dialCount = 0
				c.publishFor(time.Minute, meanInterval)
				require.Less(t, c.dialCount, crowdSize)
				c.advance(c.route.Deadline)
				for _, device := range c.devices {
					skippedCount, err := checkDelivery(c.batches, device.actions)
					require.NoError(t, err)
					require.Zero(t, skippedCount)
				}
			})
		}
	}
}

// The stream needs half of the queue's rate, and all devices join within 2 s.
func TestCrowdWithLittleSpareCapacityRecovers(t *testing.T) {
	t.Parallel()
	var violation error
	for seed := range uint64(4) {
		c := newCrowd(t, seed, 0.8, 20*time.Second)
		c.route.Deadline = 10 * time.Second
		for index := range time.Duration(crowdSize) {
			c.schedule(c.now.Add(2*time.Second*index/crowdSize), c.addDevice)
		}
		c.publishFor(3*time.Minute, 5*time.Second)
		c.advance(c.route.Deadline)
		behind := slices.DeleteFunc(c.devices, func(d *device) bool { return d.core.GetHead() == c.getHead() })
		if len(behind) > crowdSize/10 {
			violation = fmt.Errorf("with seed %d, %d devices are behind", seed, len(behind))
		}
	}
	expectedfailure.Require(t, "crowded-hosts-recover-slowly", violation, "devices are behind")
}

// congestionScenarios are recorded as test vectors.
var congestionScenarios = map[string]func(*testing.T, *model){
	"slow_pong_lengthens_the_wait_for_a_backup": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		for _, relay := range m.relays {
			relay.handshakeDelay, relay.pongDelay = 8*time.Second, 800*time.Millisecond
		}
		m.publishBatches(1, 12*time.Second)
		require.Equal(t, 2, m.countDials())
		require.True(t, m.core.relays[1].isOpen())
	},
	"prompt_backup_ends_the_congestion": func(t *testing.T, m *model) {
		m.subscribe(Config{})
		m.setBehaviors(m.relays, behavior{isDown: true})
		m.relays[0].setBehavior(behavior{pongDelay: 2 * time.Second})
		m.advance(time.Second)
		m.publishBatches(1, 4*time.Second)
		require.Positive(t, m.core.getCongestedTimeout())
		m.setBehaviors(m.relays, behavior{})
		m.relays[0].setBehavior(behavior{isSilent: true, pongDelay: 2 * time.Second})
		m.publishBatches(20, time.Second)
		require.Positive(t, m.getLostCount())
		m.requireNoGap()
	},
}

func TestCongestionScenarios(t *testing.T) { runScenarios(t, congestionScenarios) }

func TestSlowPrimaryDelaysTheSearchOnlyOnce(t *testing.T) {
	m := newModel(t, 1, maxRelayCount)
	m.subscribe(Config{})
	m.setBehaviors(m.relays[1:maxRelayCount-1], behavior{isFrozen: true})
	m.publishBatches(1, fastInterval)
	m.relays[0].setBehavior(behavior{isSilent: true, pongDelay: 2 * time.Second})
	m.publishBatches(300, time.Second)
	m.requireNoGap()
	require.Greater(t, m.getMaxDelay(), 2*deadline, "the primary must be taken for a sign of congestion")
	require.Less(t, m.getMaxDelay(), m.core.getMaxTimeout()+2*deadline)
}

func TestPrimaryThatPassesFewFramesDoesNotProlongTheSearch(t *testing.T) {
	m := newModel(t, 1, maxRelayCount)
	m.subscribe(Config{})
	m.setBehaviors(m.relays[1:maxRelayCount-1], behavior{isFrozen: true})
	m.publishBatches(1, fastInterval)
	for index := range 300 {
		m.relays[0].behavior = behavior{isSilent: index%10 < 9, pongDelay: 3 * time.Second, ignoresRepairs: true}
		m.publishBatches(1, time.Second)
	}
	require.Less(t, m.getMaxDelay(), m.core.getMaxTimeout()+2*deadline)
}
