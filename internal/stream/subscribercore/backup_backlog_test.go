package subscribercore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startBackupBacklog leaves a backlog of 40 s on the first backup's feed, while the primary is unreachable.
func (m *model) startBackupBacklog(config Config) {
	m.relays[0].setBehavior(behavior{isFrozen: true})
	m.subscribe(config)
	m.advance(2 * deadline)
	m.frameTime = 400 * time.Millisecond
	m.publishBatches(100, time.Millisecond)
}

// evictBacklog leaves the backlog to the open feeds. The relays still acknowledge a start within it.
func (m *model) evictBacklog() {
	for _, relay := range m.relays {
		relay.retainedAfter, relay.awaitsFill = m.getHead(), true
	}
}

func TestBackupBacklogScenarios(t *testing.T) {
	runScenarios(t, map[string]func(*testing.T, *model){
		"late_backup_keeps_its_backlog": func(_ *testing.T, m *model) {
			m.startBackupBacklog(Config{})
			m.discardHistory()
			m.advance(90 * time.Second)
			m.requireNoGap()
		},
		"late_backup_outlasts_a_failed_fill": func(_ *testing.T, m *model) {
			m.startBackupBacklog(Config{})
			m.evictBacklog()
			m.advance(90 * time.Second)
			m.requireNoGap()
		},
		"one_of_two_late_backups_keeps_the_backlog": func(_ *testing.T, m *model) {
			m.startBackupBacklog(Config{HasLiveBackup: true})
			m.evictBacklog()
			m.advance(2 * time.Minute)
			m.requireNoGap()
		},
		"backup_keeps_its_backlog_through_a_short_silence": func(_ *testing.T, m *model) {
			m.route.DeclaredRate = 1 // The backlog is not late at this rate.
			m.startBackupBacklog(Config{})
			m.discardHistory()
			m.advance(4 * deadline)
			m.frameTime = 3 * time.Second
			m.advance(time.Second)
			m.frameTime = 100 * time.Millisecond
			m.advance(time.Minute)
			m.requireNoGap()
		},
		"disconnected_backup_resumes_its_backlog": func(_ *testing.T, m *model) {
			m.startBackupBacklog(Config{})
			m.advance(2 * deadline)
			m.discardHistory()
			backup := m.relays[1]
			backup.retainedAfter = 0
			m.step(Event{Kind: EventLink, Relay: backup.id, Link: LinkEvent{Kind: LinkClosed}})
			m.advance(deadline)
			m.discardHistory() // The closed feed's cursor expires.
			m.advance(2 * time.Minute)
			m.requireNoGap()
		},
		"backlog_of_a_dead_backup_is_a_gap": func(t *testing.T, m *model) {
			m.startBackupBacklog(Config{})
			m.advance(2 * deadline)
			m.discardHistory()
			m.frameTime = time.Millisecond
			m.relays[1].setBehavior(behavior{isFrozen: true})
			m.step(Event{Kind: EventLink, Relay: m.relays[1].id, Link: LinkEvent{Kind: LinkClosed}})
			m.publishBatches(40, time.Second)
			require.Positive(t, m.requireDelivery())
		},
		"late_backup_is_replaced_after_a_failed_successor": func(t *testing.T, m *model) {
			m.relays[0].setBehavior(behavior{isFrozen: true})
			m.subscribe(Config{})
			m.advance(2 * deadline)
			m.relays[1].setBehavior(behavior{liveDelay: 2 * deadline})
			for range 80 {
				m.relays[2].retainedAfter = m.getHead()
				m.publishBatches(1, time.Second)
			}
			m.requireNoGap()
			require.Nil(t, m.relays[1].connection)
			require.NotNil(t, m.relays[3].connection)
			require.True(t, m.relays[3].connection.isLive)
		},
	})
}
