package publishercore

import (
	"errors"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/runlog"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

const (
	relayCount = 5
	// maxRelayCount includes the relays that may join the route.
	maxRelayCount = 2 * relayCount
	stepDuration  = 5 * time.Millisecond
	batchInterval = 2 * stepDuration
	epochLength   = 10 * time.Minute
)

var (
	publisherKey = identity.NewKeyFromSeed([32]byte{1})
	serviceKey   = identity.NewKeyFromSeed([32]byte{2})
	errClosed    = errors.New("closed")
)

// modelRelay is a relay's log for one stream, and the frames that it has taken.
type modelRelay struct {
	log    relaycore.Log
	frames []wire.Frame

	isRefusing, isStalled, hasBackpressure bool
	queueDelayMs                           uint32
	// foreignGapEnd ends a gap that no resend closes.
	foreignGapEnd protocol.Sequence
	unprovenRun   wire.RunID
}

func (r *modelRelay) receiveFrame(header wire.Header, frame wire.Frame) {
	if !r.isRefusing && r.log.AppendFromPublisher(header, frame, protocol.NewTimestamp(header.GetPublishTime())) <= relaycore.AcceptedAfterGap {
		r.frames = append(r.frames, frame)
	}
}

func (r *modelRelay) newAck() *apiv1.StreamAck {
	if r.isRefusing {
		return &apiv1.StreamAck{Refusal: apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED}
	}
	ack := r.log.NewStreamAck(true)
	ack.GapEnd = max(ack.GapEnd, uint64(r.foreignGapEnd))
	ack.UnprovenRunId = uint64(r.unprovenRun)
	ack.Stalled, ack.Backpressure, ack.QueueDelayMs = r.isStalled, r.hasBackpressure, r.queueDelayMs
	return ack
}

type modelLink struct {
	isConnected, isWritable bool
	// isSilent drops everything that is written.
	isSilent bool
	// turnInterval, when not 0, is the time between two calls of AppendFrames.
	turnInterval time.Duration
	nextTurnAt   time.Time
	// attachCount counts the Attach frames.
	attachCount int
}

// world runs publishers of one stream and its relays in virtual time.
type world struct {
	t          require.TestingT
	now        time.Time
	relays     [maxRelayCount]modelRelay
	publishers []*testPublisher
	// log is the ledger's.
	log apiv1.RunLog
}

type testPublisher struct {
	*Stream
	world                           *world
	links                           [maxRelayCount]modelLink
	warnings                        []error
	cadence                         Cadence[struct{}]
	needsLedger, isCutOffFromLedger bool
	needsLastValues                 bool
	// filterFetch, unless nil, changes a relay's answer. The answer ends at a timeout unless isComplete.
	filterFetch func(fetch Fetch, frames []wire.Frame) (_ []wire.Frame, isComplete bool)
}

func newWorld(t require.TestingT) *world { return &world{t: t, now: time.Unix(1_800_000_000, 0)} }

func getRelayID(index int) protocol.RelayID { return protocol.RelayID(index + 1) }

// addPublisher returns a publisher, and connects it to the given relays.
func (w *world) addPublisher(configure func(*Config, *Route), relays ...int) *testPublisher {
	secret, err := payloadkey.NewPublisherSecret(publisherKey, serviceKey.Public())
	require.NoError(w.t, err)
	route := Route{Relays: []protocol.RelayID{1, 2, 3, 4, 5}, Secret: secret}
	config := Config{
		Key: publisherKey, RunID: wire.RunID(len(w.publishers) + 1), EpochLength: epochLength,
		Budget: NewBudget(128 << 20), GetNetworkTime: func() time.Time { return w.now },
		IsTimeCorroborated: func() bool { return true }, Verifier: wiretest.Stream{Key: publisherKey}.NewVerifier(),
	}
	if configure != nil {
		configure(&config, &route)
	}
	p := &testPublisher{Stream: NewStream(w.now, config, route), world: w, cadence: Cadence[struct{}]{Interval: batchInterval}}
	w.publishers = append(w.publishers, p)
	p.disconnectRelays(0, 1, 2, 3, 4)
	p.connectRelays(relays...)
	return p
}

func (w *world) startPublisher() *testPublisher { return w.startConfiguredPublisher(nil) }

func (w *world) startConfiguredPublisher(configure func(*Config, *Route)) *testPublisher {
	p := w.addPublisher(configure, 0, 1, 2, 3, 4)
	w.waitUntil(func() bool { return p.phase == phaseRunning })
	return p
}

func (w *world) restartRelays(relays ...int) {
	for _, index := range relays {
		w.relays[index] = modelRelay{}
		for _, p := range w.publishers {
			if p.links[index].isConnected {
				p.disconnectRelays(index)
				p.connectRelays(index)
			}
		}
	}
}

func (w *world) advanceTime(duration time.Duration) {
	for end := w.now.Add(duration); w.now.Before(end); {
		for _, p := range w.publishers {
			p.runDueRound()
		}
		w.now = w.now.Add(stepDuration)
		for _, p := range w.publishers {
			p.runDueRound()
			if deadline := p.GetDeadline(); !deadline.IsZero() && !w.now.Before(deadline) {
				p.Tick(w.now)
			}
			p.exchangeRuns()
			p.fetchValues()
			for index := range p.links {
				p.takeActions()
				p.runTurn(index)
			}
			p.takeActions()
		}
	}
}

// waitUntil returns the virtual time that condition took.
func (w *world) waitUntil(condition func() bool) time.Duration {
	start := w.now
	for !condition() {
		require.Less(w.t, w.now.Sub(start), time.Minute, "condition never held")
		w.advanceTime(stepDuration)
	}
	return w.now.Sub(start)
}

// readStream returns what a subscriber of one relay sees, with a marker for each frame that is not contiguous.
func (w *world) readStream(relay int, head protocol.Sequence) (payloads []string) {
	secret, err := payloadkey.NewIssuerSecret(serviceKey, publisherKey.Public())
	require.NoError(w.t, err)
	verifier := wire.NewVerifier(protocol.NetworkID{}, protocol.StreamScope{}, 0, publisherKey.Public())
	for _, frame := range w.listFrames(relay, wire.TypeBatch) {
		header, err := verifier.VerifyFrame(frame)
		require.NoError(w.t, err)
		if continuity := header.Classify(head); continuity == wire.Stale {
			continue
		} else if continuity != wire.Contiguous {
			payloads = append(payloads, "<"+continuity.String()+">")
		}
		_, key := secret.DeriveKey(protocol.StreamScope{}, header.KeyID.GetHour())
		messages, err := wiretest.DecryptBatch(frame, key)
		require.NoError(w.t, err)
		for _, message := range messages {
			payloads = append(payloads, string(message.Payload))
		}
		head = header.GetHead()
	}
	return payloads
}

func (w *world) listFrames(relay int, frameType wire.FrameType) []wire.Frame {
	return slices.DeleteFunc(slices.Clone(w.relays[relay].frames), func(frame wire.Frame) bool { return frame.Type() != frameType })
}

func (p *testPublisher) runDueRound() {
	p.takeActions()
	if roundAt, isScheduled := p.cadence.GetRoundTime(); isScheduled && !p.world.now.Before(roundAt) {
		p.cadence.TakeRound(p.world.now, nil)
		p.HandleRound(p.world.now)
	}
}

func (p *testPublisher) takeActions() {
	actions := p.TakeActions()
	if actions.HasOpenedBatch {
		p.cadence.AddBatch(p.world.now, struct{}{}, false)
	}
	p.needsLedger = p.needsLedger || actions.NeedsLedger
	p.needsLastValues = p.needsLastValues || actions.NeedsLastValues
	p.warnings = append(p.warnings, actions.Warnings...)
	for _, relay := range actions.Writable {
		p.links[relay-1].isWritable = true
	}
}

func (p *testPublisher) runTurn(index int) {
	w, link, relay := p.world, &p.links[index], &p.world.relays[index]
	if !link.isConnected || !link.isWritable || w.now.Before(link.nextTurnAt) {
		return
	}
	link.isWritable, link.nextTurnAt = false, w.now.Add(link.turnInterval)
	buffer, requests := p.AppendFrames(w.now, getRelayID(index), nil)
	if requests.Attach {
		link.attachCount++
	}
	if link.isSilent {
		return
	}
	for len(buffer) > 0 {
		frame, err := wire.SplitFrame(buffer)
		require.NoError(w.t, err)
		header, err := frame.DecodeHeader()
		require.NoError(w.t, err)
		buffer = buffer[len(frame):]
		relay.receiveFrame(header, frame)
	}
	_ = p.HandleAck(w.now, getRelayID(index), relay.newAck())
}

func (p *testPublisher) connectRelays(relays ...int) {
	for _, index := range relays {
		p.links[index] = modelLink{isConnected: true}
		p.HandleConnect(p.world.now, getRelayID(index))
	}
}

func (p *testPublisher) disconnectRelays(relays ...int) {
	for _, index := range relays {
		p.links[index].isConnected = false
		p.HandleDisconnect(p.world.now, getRelayID(index))
	}
}

func (p *testPublisher) tryPublish(payload string) error {
	_, err := p.PublishMessage(p.world.now, wire.Message{Payload: []byte(payload)})
	return err
}

// publishAll waits under backpressure.
func (p *testPublisher) publishAll(payloads ...string) {
	for _, payload := range payloads {
		var err error
		p.world.waitUntil(func() bool {
			err = p.tryPublish(payload)
			return !errors.Is(err, ErrWouldBlock)
		})
		require.NoError(p.world.t, err)
	}
}

// publishFor publishes payload as fast as the stream admits it, and returns the count.
func (p *testPublisher) publishFor(duration time.Duration, payload string) (count int) {
	for end := p.world.now.Add(duration); p.world.now.Before(end); p.world.advanceTime(stepDuration) {
		for p.tryPublish(payload) == nil {
			count++
		}
	}
	return count
}

// flushMessages times out after 30 s.
func (p *testPublisher) flushMessages() (err error) {
	head, deadline := p.RequestConfirmation(p.world.now), p.world.now.Add(30*time.Second)
	p.world.waitUntil(func() (isFinal bool) {
		isFinal, err = p.CheckConfirmation(head)
		return isFinal || p.world.now.After(deadline)
	})
	return err
}

func (p *testPublisher) publishConfirmed(payloads ...string) {
	p.publishAll(payloads...)
	require.NoError(p.world.t, p.flushMessages())
}

func (p *testPublisher) closeCleanly() {
	p.End(p.world.now, errClosed)
	p.world.waitUntil(func() bool { return p.HasEnded() && p.IsEndStored() })
	p.Stop(errClosed)
}

func (p *testPublisher) fetchValues() {
	w := p.world
	if p.takeActions(); !p.needsLastValues {
		return
	}
	p.needsLastValues = false
	fetch, isNeeded := p.StartFetch(w.now)
	if !isNeeded {
		return
	}
	frames, isComplete := slices.DeleteFunc(w.listFrames(int(fetch.Relay-1), wire.TypeBatch), func(frame wire.Frame) bool {
		header, _ := frame.DecodeHeader()
		return header.GetHead() <= fetch.After || header.FirstSequence > fetch.Until
	}), true
	if p.filterFetch != nil {
		frames, isComplete = p.filterFetch(fetch, frames)
	}
	for _, frame := range frames {
		require.NoError(w.t, p.HandleFetchedBatch(w.now, frame))
	}
	if isComplete {
		p.EndFetch(w.now, &apiv1.RepairEnd{Head: uint64(fetch.Until)})
	} else {
		w.now = w.now.Add(fetch.Timeout)
		p.EndFetch(w.now, nil)
	}
}

func (p *testPublisher) exchangeRuns() {
	w, now := p.world, protocol.NewTimestamp(p.world.now)
	if p.takeActions(); !p.needsLedger {
		return
	} else if p.isCutOffFromLedger {
		p.HandleLedgerFailure(w.now)
		return
	}
	update := p.GetRunUpdate()
	runlog.StartRun(&w.log, update.GetStart(), now, runlog.DefaultMaxOffline.Milliseconds())
	for _, ended := range update.GetEnds() {
		runlog.EndRun(&w.log, ended)
	}
	p.needsLedger = false
	p.HandleRunLog(w.now, LedgerRead{SentAt: w.now, Time: now, Log: w.log.CloneVT(), MaxOffline: runlog.DefaultMaxOffline, IsPublisher: true})
}
