package subscribercore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (m *model) countLiveConnections() (count int) {
	for _, relay := range m.relays {
		if relay.connection != nil && relay.connection.isLive {
			count++
		}
	}
	return count
}

func TestLiveBackupHasTwoFeedsWhileThePrimaryFails(t *testing.T) {
	for name, fault := range map[string]behavior{"down": {isDown: true}, "frozen": {isFrozen: true}, "silent": {isSilent: true}, "corrupt": {corruptRate: 1}} {
		for _, frozenIndexes := range [][]int{{1, 2, 3, 4}, {4, 3, 2, 1}} {
			t.Run(fmt.Sprint(name, frozenIndexes), func(t *testing.T) {
				m := newModel(t, 1, 5)
				m.subscribe(Config{HasLiveBackup: true})
				m.publishBatches(20, fastInterval)
				m.relays[0].setBehavior(fault)
				m.publishBatches(200, fastInterval)
				for _, index := range frozenIndexes {
					m.relays[index].setBehavior(behavior{isFrozen: true})
					m.publishBatches(150, fastInterval)
					m.relays[index].setBehavior(behavior{})
				}
				require.Equal(t, oneWayDelay, m.getMaxDelay())

				m.relays[0].setBehavior(behavior{})
				m.publishBatches(1000, fastInterval)
				m.advance(time.Second)
				m.requireNoGap()
				require.Equal(t, 2, m.countLiveConnections())
			})
		}
	}
}

func TestSecondBackupReleasesItsLinkForARepair(t *testing.T) {
	m := newModel(t, 1, 5)
	m.failPrimary(Config{HasLiveBackup: true}, behavior{isDown: true})
	m.setBehaviors(m.relays[1:3], behavior{dropRate: 1, deniesRepairs: true})
	m.publishBatches(50, time.Millisecond)
	m.setBehaviors(m.relays[1:3], behavior{deniesRepairs: true})
	m.publishBatches(100, fastInterval)
	m.advance(time.Second)
	m.requireNoGap()
	require.Less(t, m.getMaxDelay(), time.Second)
}

func TestFailingSecondBackupsAreDialedWithABackoff(t *testing.T) {
	m := newModel(t, 1, 5)
	m.setBehaviors(m.relays[2:], behavior{corruptRate: 1})
	m.failPrimary(Config{HasLiveBackup: true}, behavior{corruptRate: 1})
	m.publishBatches(600, 100*time.Millisecond)
	require.Equal(t, oneWayDelay, m.getMaxDelay())
	require.Less(t, m.countDials(), 15)
}

func TestPublisherCrashStartsNoSecondBackup(t *testing.T) {
	m := newModel(t, 1, 5)
	m.subscribe(Config{HasLiveBackup: true})
	m.publishBatches(20, fastInterval)
	m.stopPublisher(true)
	m.advance(time.Minute)
	require.Equal(t, 2, m.maxLinkCount)
}
