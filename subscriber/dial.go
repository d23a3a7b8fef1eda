package subscriber

import (
	"context"
	"errors"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/relayclient"
)

var errNoRelay = errors.New("stream has no relay")

// dialPlan describes the search for one link.
type dialPlan struct {
	grant   *grant
	request *apiv1.Subscribe
	// relays are tried in order. The next starts when one fails or, after hedgeAfter, is overdue.
	relays     []*apiv1.RelayEndpoint
	hedgeAfter time.Duration
	// timeout bounds each attempt.
	timeout time.Duration
}

// dialOutcome has either link or err. failed lists the relays that refused, or that a later one overtook.
type dialOutcome struct {
	link   *link
	err    error
	failed []*apiv1.RelayEndpoint
}

// openLink returns the first relay of plan that accepts. It reads only immutable fields of s, so it may run
// outside Next.
func (s *Subscription) openLink(ctx context.Context, plan dialPlan) dialOutcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attempt struct {
		index int
		dialOutcome
	}
	finished, overdue := make(chan attempt), make(chan int, len(plan.relays))
	startedCount, err := 0, errNoRelay
	startNext := func() {
		if index := startedCount; index < len(plan.relays) {
			startedCount++
			go func() {
				opened, err := s.dialRelay(ctx, plan, plan.relays[index], func() {
					time.AfterFunc(plan.hedgeAfter, func() { overdue <- index })
				})
				select {
				case finished <- attempt{index, dialOutcome{link: opened, err: err}}:
				case <-ctx.Done():
					opened.closeConnection()
				}
			}()
		}
	}
	startNext()
	for failedCount := 0; failedCount < startedCount; {
		var index int
		select {
		case <-ctx.Done():
			return dialOutcome{err: errors.Join(ctx.Err(), err)}
		case index = <-overdue:
		case result := <-finished:
			if result.link != nil {
				return dialOutcome{link: result.link, failed: plan.relays[:result.index]}
			}
			index, err = result.index, result.err
			failedCount++
		}
		if index == startedCount-1 {
			startNext()
		}
	}
	return dialOutcome{err: err, failed: plan.relays}
}

func (s *Subscription) dialRelay(ctx context.Context, plan dialPlan, relay *apiv1.RelayEndpoint, onOverdue func()) (opened *link, err error) {
	err = s.client.dials.runDial(ctx, func() error {
		ctx, cancel := context.WithTimeout(ctx, plan.timeout)
		defer cancel()
		startedAt := time.Now()
		connection, ack, err := relayclient.Subscribe(ctx, s.client.config.Dial, relay, plan.grant.network, s.key, plan.request.CloneVT())
		if err == nil {
			opened = &link{
				connection: connection, relay: relay, relayID: RelayID(relay.GetRelayId()), grant: plan.grant, openedAt: time.Now(),
				backlogEnd: Sequence(ack.GetHead()), isStalled: ack.GetStalled(), headProof: ack.GetHeadProof(),
				isPrompt: time.Since(startedAt) <= plan.grant.getPromptDialTime(),
			}
		}
		return err
	}, onOverdue)
	if g := plan.grant; err == nil && plan.request.GetUntilSequence() == 0 {
		opened.provenHead, opened.proofError = opened.headProof.VerifyHead(g.publisher, g.network, g.stream, opened.backlogEnd)
	}
	s.refreshRouteAfter(err)
	return opened, err
}

func (s *Subscription) refreshRouteAfter(err error) {
	if hasCloseCode(err, apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, apiv1.CloseCode_CLOSE_CODE_TICKET_EXPIRED) {
		s.keeper.refreshRoute()
	}
}

func hasCloseCode(err error, codes ...apiv1.CloseCode) bool {
	closeError, isClose := errors.AsType[*relayclient.CloseError](err)
	return isClose && slices.Contains(codes, closeError.Code)
}
