package audit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// engineFixture audits one relay of one stream with about ten samples a second.
type engineFixture struct {
	engine
	now     time.Time
	fetches []FetchTickets
}

func newEngineFixture(ticketCount int) *engineFixture {
	f := &engineFixture{engine: engine{config: Config{EpochLength: 600 * time.Second, Random: rand.New(rand.NewPCG(1, 2))}}, now: scriptStart}
	f.addSuspect(f.now, scriptedTarget, &policy{baseRate: 45_000, ticketCount: ticketCount}, newBudget(1e6))
	f.reportSubscribers(1000)
	return f
}

func (f *engineFixture) stepEngine(event Event) (opened []*Sample) {
	f.applyEvent(f.now, event)
	for _, action := range f.actions {
		switch action := action.(type) {
		case FetchTickets:
			f.fetches = append(f.fetches, action)
		case RunSample:
			opened = append(opened, action.Sample)
		}
	}
	return opened
}

func (f *engineFixture) reportSubscribers(count uint32) {
	f.suspects[scriptedTarget].requestedAt = f.now
	f.stepEngine(TargetFetched{Relay: scriptedTarget, Target: &apiv1.AuditTarget{Streams: []*apiv1.AuditStream{{StreamId: 1, MessagesPerEpoch: 6000, SubscriberCount: count}}}})
}

func (f *engineFixture) advanceTime(duration time.Duration) (opened []*Sample) {
	for end := f.now.Add(duration); f.getWakeTime().Before(end); {
		f.now = f.getWakeTime()
		opened = append(opened, f.stepEngine(Tick{})...)
	}
	return opened
}

func (f *engineFixture) answerFetch() []*Sample {
	request := f.fetches[0]
	f.fetches = f.fetches[1:]
	return f.stepEngine(TicketsFetched{Request: request, Tickets: slices.Repeat([]Ticket{{Credential: true}}, len(request.Orders))})
}

// Simultaneous samples all see one lost batch, and the e-process would count it once for each.
func TestSlowIssuerDoesNotOpenSamplesSimultaneously(t *testing.T) {
	f := newEngineFixture(1)
	f.advanceTime(5 * time.Second)
	openedCount := 0
	for len(f.fetches) > 0 {
		openedCount += len(f.answerFetch())
	}
	require.LessOrEqual(t, openedCount, 1)
}

func TestTicketsPlannedBeforeAFallInDeliveriesAreDiscarded(t *testing.T) {
	f := newEngineFixture(seatTicketCount)
	for len(f.fetches) == 0 {
		f.now = f.getWakeTime()
		f.stepEngine(Tick{})
	}
	staleWeightSum := f.answerFetch()[0].window.weightSum
	f.reportSubscribers(10)
	for _, sample := range f.advanceTime(5 * time.Second) {
		require.Less(t, sample.window.weightSum, staleWeightSum)
	}
	require.Less(t, f.answerFetch()[0].window.weightSum, staleWeightSum)
}
