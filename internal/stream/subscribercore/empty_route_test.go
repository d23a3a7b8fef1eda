package subscribercore

import (
	"fmt"
	"testing"
	"time"
)

// A route is empty while all of a stream's relays are in maintenance.
func TestEveryLossIsReportedAcrossEmptyRoutes(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newModel(t, seed, 1+int(seed%7))
			random, relays := m.random, m.route.Relays
			m.subscribe(Config{Random: random.Float64, HasLiveBackup: random.IntN(4) == 0})
			for range 30 {
				switch random.IntN(4) {
				case 0:
					m.route.Relays = relays[:len(relays)*random.IntN(2)]
					m.sendRoute()
				case 1:
					m.relays[random.IntN(len(m.relays))].setBehavior(behaviors[random.IntN(len(behaviors))])
				case 2:
					m.setPaused(!m.core.isPaused)
				}
				m.publishBatches(random.IntN(20), []time.Duration{2, 50, 900}[random.IntN(3)]*time.Millisecond)
			}
			m.setBehaviors(m.relays, behavior{})
			m.setPaused(false)
			m.route.Relays = relays
			m.sendRoute()
			m.publishBatches(1, time.Second)
			m.advance(epochLength)
			m.requireDelivery()
		})
	}
}
