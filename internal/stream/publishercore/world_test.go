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
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/protocol/wire/wiretest"
	"github.com/streamjury/streamjury/internal/stream/relay/streamlog"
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

// modelRelay is the relay's side of the publisher link, as stream.proto specifies it, for one stream.
type modelRelay struct {
	latest                 wire.Header
	proof                  wire.HeadProof
	head, gapAfter, gapEnd protocol.Sequence
	frames                 []wire.Frame
	// route is zero unless the relay has learned of a move.
	route Route
	// log supplies fork_end, unless omitsForkEnd is set as for a relay of the second release.
	log          streamlog.Log
	omitsForkEnd bool

	isRefusing, hasLeft, hasBackpressure, isWitness, mayHaveForgotten bool
}

// receiveFrame reports whether the answer must carry a head proof.
func (r *modelRelay) receiveFrame(header wire.Header, frame wire.Frame) bool {
	if !r.isRefusing && !r.hasLeft {
		r.log.Append(header, frame, protocol.NewTimestamp(header.GetPublishTime()))
		if header.GetRun() == r.latest.GetRun() { // A duplicate counts too.
			r.isWitness, r.mayHaveForgotten = true, false
		}
	}
	isOtherRun := header.GetRun() != r.latest.GetRun()
	if header.Type == wire.TypeBatch && header.Previous.Sequence == r.gapAfter && header.FirstSequence <= r.gapEnd {
		if r.gapAfter = header.GetHead().Sequence; r.gapAfter == r.gapEnd {
			r.gapEnd = 0
		}
	}
	if r.isRefusing || r.hasLeft || !header.IsAfter(r.latest) || (isOtherRun && header.GetRun().Generation == r.latest.GetRun().Generation) {
		return isOtherRun || header.Type == wire.TypeRunEnd
	}
	if header.Previous.Sequence > r.head {
		r.gapAfter, r.gapEnd = r.head, header.Previous.Sequence
	}
	r.latest, r.proof, r.head = header, wire.NewHeadProof(frame), max(r.head, header.GetHead().Sequence)
	r.frames, r.isWitness, r.mayHaveForgotten = append(r.frames, frame), true, false
	return isOtherRun || header.Type == wire.TypeRunEnd
}

func (r *modelRelay) newAck(hasProof bool) *apiv1.StreamAck {
	if r.hasLeft {
		return &apiv1.StreamAck{Refusal: apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, HeadProof: r.proof}
	}
	if r.isRefusing {
		return &apiv1.StreamAck{Refusal: apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED}
	}
	ack := &apiv1.StreamAck{Head: uint64(r.head), GapEnd: uint64(r.gapEnd), Backpressure: r.hasBackpressure, Witness: r.isWitness, MayHaveForgotten: r.mayHaveForgotten}
	if hasProof {
		ack.HeadProof = r.proof
	}
	if !r.omitsForkEnd {
		ack.ForkEnd = new(uint64(r.log.GetForkEnd()))
	}
	for _, relay := range r.route.Relays {
		ack.RouteVersion, ack.RelayIds = r.route.Version, append(ack.RelayIds, uint32(relay))
	}
	return ack
}

type modelLink struct {
	isConnected, isWritable bool
	// isSilent drops everything that is written.
	isSilent bool
	// turnInterval, when not 0, is the time between two calls of AppendFrames.
	turnInterval time.Duration
	nextTurnAt   time.Time
	// acknowledgedClaimCount counts Requests.AcknowledgedClaim.
	acknowledgedClaimCount int
}

// world runs publishers of one stream and its relays in virtual time.
type world struct {
	t            require.TestingT
	now          time.Time
	relays       [maxRelayCount]modelRelay
	publishers   []*testPublisher
	isTimeShared bool
}

type testPublisher struct {
	*Stream
	world    *world
	links    [maxRelayCount]modelLink
	warnings []error
	cadence  Cadence
	// roundAt is zero while no round is scheduled.
	roundAt time.Time
}

func newWorld(t require.TestingT) *world { return &world{t: t, now: time.Unix(1_800_000_000, 0)} }

func getRelayID(index int) protocol.RelayID { return protocol.RelayID(index + 1) }

// addPublisher returns a publisher without a disk or the ledger's time, and connects it to the given relays.
func (w *world) addPublisher(configure func(*Config, *Route), relays ...int) *testPublisher {
	secret, err := payloadkey.NewPublisherSecret(publisherKey, serviceKey.Public())
	require.NoError(w.t, err)
	route := Route{Relays: []protocol.RelayID{1, 2, 3, 4, 5}, Secret: secret}
	config := Config{
		Key: publisherKey, RunID: wire.RunID(len(w.publishers) + 1), EpochLength: epochLength,
		Budget: NewBudget(128 << 20), GetNetworkTime: func() time.Time { return w.now },
		IsTimeCorroborated: func() bool { return true }, GetSharedTime: func() (time.Time, bool) { return w.now, w.isTimeShared },
	}
	if configure != nil {
		configure(&config, &route)
	}
	p := &testPublisher{Stream: NewStream(w.now, config, route), world: w, cadence: Cadence{Interval: batchInterval}}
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

// copyFrames lets the relays follow the peer at index source.
func (w *world) copyFrames(source int, relays ...int) {
	for _, frame := range w.relays[source].frames {
		header, err := frame.DecodeHeader()
		require.NoError(w.t, err)
		for _, index := range relays {
			w.relays[index].receiveFrame(header, frame)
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
func (w *world) readStream(relay int, head wire.Position) (payloads []string) {
	secret, err := payloadkey.NewIssuerSecret(serviceKey, publisherKey.Public())
	require.NoError(w.t, err)
	verifier := wire.NewVerifier(protocol.NetworkID{}, protocol.StreamScope{}, 0, publisherKey.Public(), identity.PublicKey{})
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
	if p.takeActions(); !p.roundAt.IsZero() && !p.world.now.Before(p.roundAt) {
		p.roundAt = time.Time{}
		p.HandleRound(p.world.now)
	}
}

func (p *testPublisher) takeActions() {
	actions := p.TakeActions()
	if actions.HasOpenedBatch && p.roundAt.IsZero() {
		p.roundAt = p.world.now.Add(p.cadence.ScheduleRound(p.world.now))
	}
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
	if requests.AcknowledgedClaim {
		link.acknowledgedClaimCount++
	}
	if link.isSilent {
		return
	}
	hasProof := requests.Attach
	for len(buffer) > 0 {
		frame, err := wire.SplitFrame(buffer)
		require.NoError(w.t, err)
		header, err := frame.DecodeHeader()
		require.NoError(w.t, err)
		buffer, hasProof = buffer[len(frame):], relay.receiveFrame(header, frame) || hasProof
	}
	_ = p.HandleAck(w.now, getRelayID(index), relay.newAck(hasProof))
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
	_, err := p.Publish(p.world.now, "", []byte(payload))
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
	p.world.waitUntil(p.HasEnded)
	p.Stop(errClosed)
}
