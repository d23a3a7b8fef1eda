package subscriber

import (
	"errors"
	"time"

	"github.com/streamjury/streamjury/internal/retry"
)

// maxLatenessTests bounds a client's concurrent dials that lateness causes. On an overloaded host every subscription
// is late and every dial is slow, so the rate of these dials falls as the overload grows.
const maxLatenessTests = 4

var errLateDelivery = errors.New("relay keeps delivering after the stream's deadline")

// lateness spaces out the attempts to leave late relays while no relay delivers in time. The publisher or the
// subscriber's own network is then the likely cause.
type lateness struct {
	attemptCount  int
	nextAttemptAt time.Time
}

func (l *lateness) recordTimelyDelivery(now time.Time) {
	if l.attemptCount > 0 && now.After(l.nextAttemptAt) {
		l.attemptCount = 0
	}
}

// startLatenessTest opens a link to another relay, while the late one is still read. See link.isPrompt.
func (s *Subscription) startLatenessTest(now time.Time) {
	l := &s.lateness
	if s.standby.isTestingLink() || now.Before(l.nextAttemptAt) || !s.client.latenessTests.TryAcquire(1) {
		return
	}
	l.nextAttemptAt = now.Add(retry.GetDelay(l.attemptCount, s.grant.getPromptDialTime(), s.grant.epochLength/4))
	l.attemptCount++
	s.grant, _ = s.keeper.getGrant()
	s.startStandby(purposeLeaveLate, s.listOtherRelays()...)
}
