package streamsim

import (
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
)

// closeTimeout is how long an ending publisher goes on.
const closeTimeout = 2 * publishercore.ProgressTimeout

var errEnded = errors.New("ended")

// host runs one publisher at a time, with a state directory that caches its view.
type host struct {
	side      int
	view      view
	publisher *publisher
	// keepsLedger means that the host reaches the ledger from any side.
	keepsLedger bool
	// requestedAt is publishercore.Config.RequestedAt.
	requestedAt time.Time
}

func (w *world) hasLedger(h *host) bool {
	return w.reachesLedger(h.side) || h.keepsLedger && !w.ledger.isDown
}

// publisher drives a publishercore.Stream.
type publisher struct {
	*world
	host     *host
	id       wire.RunID
	core     *publishercore.Stream
	timer    timer
	keyIndex int
	relays   []protocol.RelayID
	links    [relayCount]*connection
	// isFenced has the relays that have acknowledged the run, for the planted bugs.
	isFenced [relayCount]bool
	// isHolding moves the writes of the present event to heldRelays.
	isHolding  bool
	heldRelays []protocol.RelayID
	// pending has the messages whose confirmation is undecided.
	pending                    []*message
	needsLedger, isLedgerInUse bool
	lastRead                   publishercore.LedgerRead
	hasFailed, hasLedgerFailed bool
	// previous is that of the run's first frame, for the planted bugs.
	previous *protocol.Sequence
	// endedAt is zero until End.
	endedAt time.Time
	// exitedAt is zero while the process runs.
	startedAt, exitedAt time.Time
	// hasYielded excludes a takeover after End. blamesRestore means that a confirmation has failed with that cause.
	hasYielded, blamesRestore bool
}

func (w *world) startPublisher(hostIndex int) *publisher {
	h := &w.hosts[hostIndex]
	if w.reachesLedger(h.side) {
		h.view = w.ledger.view
	}
	if h.view.log == nil || h.view.isClosed {
		return nil
	}
	p := &publisher{world: w, host: h, id: wire.RunID(len(w.record.keyIndexes) + 1), keyIndex: h.view.keyIndex, startedAt: w.now}
	w.record.publishers = append(w.record.publishers, p)
	key, lockID, clockError := publisherKeys[p.keyIndex], uint64(hostIndex+1), -w.drawDuration(maxClockError)
	maxRunLength := 0
	if w.Profile != Clean && w.Profile != LastValues && w.isOneIn(4) { // The repeats of one message would fill such a generation.
		maxRunLength = 8
	}
	if w.Bug == ProvisionalAfterKnown && !w.reachesLedger(h.side) { // Only the relays' frames then raise the generation.
		clockError = -50 * time.Second
	}
	if w.Bug == SharedLockID {
		lockID = 1
	}
	w.record.keyIndexes[uint64(p.id)], h.publisher = p.keyIndex, p
	w.trace("host %d starts run %d with key %d", hostIndex, p.id, p.keyIndex)
	verifier := wire.NewVerifier(protocol.NetworkID{}, protocol.StreamScope{}, 0, key.Public(), h.view.log.FormerPublishers...)
	if w.Bug == ReplacedKeySupersedes {
		verifier = verifier.WithoutFormerKeys()
	}
	p.core = publishercore.NewStream(w.now, publishercore.Config{
		Key: key.PrivateKey, RunID: p.id, LockID: lockID, EpochLength: epochLength, Budget: publishercore.NewBudget(1 << 20),
		Verifier:           verifier,
		RequestedAt:        h.requestedAt,
		MaxRunLength:       maxRunLength,
		GetNetworkTime:     func() time.Time { return w.now.Add(clockError) },
		IsTimeCorroborated: func() bool { return true },
	}, publishercore.Route{})
	if p.poll(); w.Bug == ContinueFromDirectory && !w.reachesLedger(h.side) {
		p.continueFromDirectory()
	}
	return p
}

func (p *publisher) isRunning() bool { return p.host.publisher == p }

func (p *publisher) exit() {
	p.host.publisher, p.exitedAt = nil, p.now
	for _, link := range p.links {
		if link != nil {
			link.isClosed = true
		}
	}
}

func (p *publisher) endRun() {
	if p.endedAt.IsZero() {
		p.trace("run %d ends", p.id)
		p.endedAt, p.hasYielded = p.now, p.core.IsSuperseded()
		p.applyEvent(func() { p.core.End(p.now, errEnded) })
	}
}

// poll follows the ledger's routes, redials, and exits as Close does.
func (p *publisher) poll() {
	if p.hasLedger(p.host) {
		p.host.view = p.ledger.view
	}
	if p.host.view.isClosed && p.Bug == NoEndAfterClosure {
		p.exit()
		return
	}
	if v := p.host.view; v.isClosed || v.keyIndex != p.keyIndex || p.core.IsSuperseded() {
		p.endRun()
	} else if !slices.Equal(v.relays, p.relays) {
		p.relays = v.relays
		p.applyEvent(func() {
			p.core.SetRoute(p.now, publishercore.Route{Relays: v.relays, Secret: publisherKeys[p.keyIndex].secret})
		})
	}
	for index, target := range p.world.relays {
		link, isListed := p.links[index], slices.Contains(p.relays, target.id)
		switch {
		case link != nil && (link.isBroken() || !isListed), link == nil && isListed && !target.isReachableFrom(p.host.side):
			if p.links[index] = nil; link != nil {
				link.isClosed = true
			}
			p.applyEvent(func() { p.core.HandleDisconnect(p.now, target.id) })
		case link == nil && isListed:
			p.links[index] = p.dialRelay(target)
			p.applyEvent(func() { p.core.HandleConnect(p.now, target.id) })
		}
	}
	if !p.endedAt.IsZero() && (p.core.IsEndStored() && p.core.HasEnded() && len(p.pending) == 0 || p.now.Sub(p.endedAt) > closeTimeout) {
		p.record.violation = cmp.Or(p.record.violation, p.checkRunFinished())
		p.exit()
	}
}

func (p *publisher) dialRelay(target *relay) *connection {
	link := target.accept(&p.host.side)
	link.toRelay.lastDueAt = target.resumesAt
	return link
}

func (p *publisher) publishMessage() {
	p.applyEvent(func() {
		drawn := p.drawMessage()
		if sequence, err := p.core.PublishMessage(p.now, drawn); err == nil {
			p.trace("run %d publishes %s %s", p.id, formatSequence(sequence), drawn.Subject)
			p.pending = append(p.pending, &message{sequence: sequence, runID: p.id, publishedAt: p.now, subject: drawn.Subject})
			if p.LatencyBudget == 0 {
				p.core.RequestConfirmation(p.now)
				return
			}
			p.core.HandleRound(p.now)
			p.isHolding = true
			p.scheduleTask(p.now.Add(p.drawDuration(p.LatencyBudget)), func() { p.applyEvent(p.endHold) })
		}
	})
}

func (p *publisher) endHold() {
	p.core.RequestConfirmation(p.now)
	for _, id := range p.heldRelays {
		p.writeFrames(id)
	}
	p.heldRelays = nil
}

func (p *publisher) applyEvent(event func()) {
	if !p.isRunning() {
		return
	}
	event()
	for actions := p.core.TakeActions(); ; actions = p.core.TakeActions() {
		p.needsLedger = p.needsLedger || actions.NeedsLedger
		if actions.NeedsLastValues {
			p.scheduleTask(p.now, func() { p.applyEvent(p.fetchValues) })
		}
		for _, warning := range actions.Warnings {
			p.trace("run %d: %v", p.id, warning)
		}
		if p.isHolding {
			p.heldRelays, p.isHolding, actions.Writable = append(p.heldRelays, actions.Writable...), false, nil
		}
		if len(actions.Writable) == 0 {
			break
		}
		for _, id := range slices.Clone(actions.Writable) {
			p.writeFrames(id)
		}
	}
	p.pending = slices.DeleteFunc(p.pending, func(waiting *message) bool {
		isFinal, err := p.core.CheckConfirmation(waiting.sequence)
		if err == nil {
			p.trace("run %d confirms %s", p.id, formatSequence(waiting.sequence))
			p.record.confirmed = append(p.record.confirmed, waiting)
			if err := p.checkLastValues(waiting); err != nil && !p.hasSharedGeneration() && !p.hasLostBatch() {
				p.record.violation = cmp.Or(p.record.violation, err)
			}
		}
		if isFinal && err != nil {
			p.hasFailed, p.blamesRestore = true, p.blamesRestore || strings.Contains(err.Error(), "restored")
		}
		return isFinal
	})
	p.exchangeRuns()
	p.timer.set(p.world, p.core.GetDeadline(), func() { p.applyEvent(func() { p.core.Tick(p.now) }) })
}

func (p *publisher) writeFrames(id protocol.RelayID) {
	buffer, _ := p.core.AppendFrames(p.now, id, nil)
	link, frames := p.links[id-1], splitFrames(buffer)
	if link == nil {
		return
	}
	p.record.frames = append(p.record.frames, frames...)
	if len(frames) > 0 && p.previous == nil {
		p.previous = new(decodeHeader(frames[0]).Previous)
	}
	link.send(&link.toRelay, func() {
		ack := link.relay.receiveFrames(link, p.keyIndex, frames)
		link.send(&link.fromRelay, func() {
			if proof, _ := wire.HeadProof(ack.HeadProof).DecodeHeader(); proof.RunID == p.id {
				p.isFenced[id-1] = true
			}
			if p.Bug == EmptyRelayIsWitness && len(ack.HeadProof) == 0 && len(p.record.frames) > 0 && p.previous == nil {
				ack.HeadProof = wire.NewHeadProof(p.record.frames[0])
			}
			if p.Bug == NoSubscriberCursor {
				ack.SubscriberCursor = 0
			}
			p.applyEvent(func() { _ = p.core.HandleAck(p.now, id, ack) }) // The core attaches again.
		})
	})
}

// exchangeRuns submits an update and reads the log. Either request, or its answer, is lost if the ledger is unreachable then.
func (p *publisher) exchangeRuns() {
	if !p.needsLedger || p.isLedgerInUse {
		return
	}
	p.needsLedger, p.isLedgerInUse = false, true
	update := p.core.GetRunUpdate()
	if update != nil && p.Bug == NoEndFromRelays {
		update.Ends = slices.DeleteFunc(update.Ends, func(ended *apiv1.EndedRun) bool { return ended.Id != uint64(p.id) })
	}
	if update != nil && p.Bug == UnsignedRunStaysOpen && p.previous == nil {
		update.Ends = nil
	}
	if update.GetStart() != nil && p.lastRead.Log.GetGeneration() != 0 && p.Bug == NoRenumbering && slices.ContainsFunc(p.lastRead.Log.Runs, func(run *apiv1.Run) bool { return run.Id == uint64(p.id) }) {
		update.Start = nil
	}
	p.sendToLedger(func() {
		if update != nil {
			p.applyUpdate(p.keyIndex, update)
		}
		sentAt := p.now
		p.sendToLedger(func() { p.returnRead(p.readLedger(p.keyIndex, sentAt)) })
	})
}

// returnRead sometimes delays the answer for longer than a lease, as a pause of the process would.
func (p *publisher) returnRead(read publishercore.LedgerRead) {
	delay := p.drawLatency()
	if p.Profile != Clean && !p.record.isHealed && (p.isOneIn(30) || p.Profile == Overlaps && p.isOneIn(5)) {
		delay = p.drawDuration(2 * maxOffline)
	}
	p.scheduleTask(p.now.Add(delay), func() {
		if p.isLedgerInUse, p.lastRead = false, read; p.Bug == LeaseFromReply {
			read.SentAt = p.now
		}
		read.Log = p.applyFence(read.Log)
		p.applyEvent(func() { p.core.HandleRunLog(p.now, read) })
	})
}

func (p *publisher) sendToLedger(deliver func()) {
	p.scheduleTask(p.now.Add(p.drawLatency()), func() {
		if p.hasLedger(p.host) {
			deliver()
			return
		}
		if read := p.lastRead; p.Bug == StaleRead && read.IsPublisher { // A node of the minority answers.
			read.SentAt = p.now
			p.returnRead(read)
			return
		}
		p.scheduleTask(p.now.Add(time.Second), func() {
			p.needsLedger, p.isLedgerInUse, p.hasLedgerFailed = true, false, true
			p.applyEvent(func() { p.core.HandleLedgerFailure(p.now) })
		})
	})
}
