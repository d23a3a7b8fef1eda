package subscribercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Recovery must not use up the capacity that catching up needs.
func TestBacklogDrainsThroughBottleneck(t *testing.T) {
	const outage = 75 * time.Second
	for _, capacity := range []float64{1.2, 1.5, 3, 10} {
		for _, isPrimaryDown := range []bool{false, true} {
			t.Run(fmt.Sprintf("capacity %v, primary down %t", capacity, isPrimaryDown), func(t *testing.T) {
				m := newModel(t, 1, 20)
				m.frameTime = time.Duration(float64(fastInterval) / capacity)
				m.subscribe(Config{Random: m.random.Float64})
				m.setBehaviors(m.relays, behavior{isFrozen: true})
				m.publishBatches(int(outage/fastInterval), fastInterval)
				m.maxLinkCount = 0
				m.setBehaviors(m.relays, behavior{})
				m.relays[0].setBehavior(behavior{isDown: isPrimaryDown})

				healedAt, shortest := m.now, time.Duration(float64(outage)/(capacity-1))
				for len(m.listBatches(m.core.GetHead(), m.getHead())) > int(deadline/fastInterval) && m.now.Sub(healedAt) < 10*shortest {
					m.publishBatches(50, fastInterval)
				}
				elapsed := m.now.Sub(healedAt)
				t.Logf("%v, at best %v; %d dials, %d links, %d duplicates", elapsed, shortest, m.countDials(), m.maxLinkCount, m.core.GetCounters().DuplicateMessages/3)
				require.Less(t, elapsed, shortest*3/2+maxTimeoutFactor*DefaultConnectTimeout)
				require.LessOrEqual(t, m.maxLinkCount, 3)
			})
		}
	}
}

func TestGoodputHoldsPastCapacity(t *testing.T) {
	const batchCount = 30_000
	m := newModel(t, 1, 20)
	m.frameTime = 2 * fastInterval
	m.subscribe(Config{Random: m.random.Float64})
	m.publishBatches(batchCount, fastInterval)
	deliveredCount := len(m.listActions(ActionDeliver))
	t.Logf("%d batches of a possible %d; %d dials", deliveredCount, batchCount/2, m.countDials())
	require.Greater(t, deliveredCount, batchCount/2*9/10)
	require.Zero(t, m.getLostCount())
}
