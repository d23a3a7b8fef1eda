package relay

import (
	"sync/atomic"
	"time"
)

// never is after every time of a check.
var never = time.Unix(1<<40, 0)

// connectionChecks selects the connections of a shard whose role.checkTimeouts can have a new result. Reading the state of
// all quiet ones would be a large part of an idle relay's work.
type connectionChecks struct {
	// due has the connections with isCheckDue.
	due []*connection
	// allDueAt is at most the next time that any other connection's last check returned.
	allDueAt time.Time
	// hasPolicyChanged is set on any goroutine.
	hasPolicyChanged atomic.Bool
}

// requestCheck includes the connection in the shard's next check.
func (c *connection) requestCheck() {
	if !c.isCheckDue {
		c.isCheckDue, c.shard.checks.due = true, append(c.shard.checks.due, c)
	}
}

// requestAllChecks follows a change of the routes or the revocations.
func (s *Server) requestAllChecks() {
	for _, sh := range s.shards {
		sh.checks.hasPolicyChanged.Store(true)
	}
}

func (sh *shard) checkConnections() {
	now, checks := sh.server.config.Now(), &sh.checks
	if checks.hasPolicyChanged.Swap(false) || !now.Before(checks.allDueAt) {
		checks.allDueAt = never
		for c := range sh.connections {
			c.requestCheck()
		}
	}
	due := checks.due
	checks.due = make([]*connection, 0, len(due))
	for _, c := range due {
		if c.isCheckDue = false; c.isReleased {
			continue
		}
		switch nextAt, err := c.role.checkTimeouts(now); {
		case err != nil:
			c.closeWithReason(err)
		case !nextAt.After(now):
			c.requestCheck()
		case nextAt.Before(checks.allDueAt):
			checks.allDueAt = nextAt
		}
	}
	for group := range sh.fanOuts {
		if group.hasCursorMoved {
			group.publishOldestCursor()
		}
	}
}
