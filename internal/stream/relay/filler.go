package relay

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
	"github.com/streamjury/streamjury/internal/stream/relaycore"
)

// fillTimeout bounds one peer's answer. The batches that it has sent by then are kept.
const fillTimeout = 5 * time.Second

// errPeerExhausted ends an answer that asking again would not extend.
var errPeerExhausted = errors.New("peer has sent what it retains of the range")

// fillerState fills the gaps of a stream's log from its peers, in rounds that ask each peer for each gap.
type fillerState struct {
	// floor excludes the history from before the relay's first frame, as far as no subscriber has asked for it.
	floor protocol.Sequence
	// refillEnd is the last message before the relay's first frame, or before a later one of its refill.
	refillEnd protocol.Sequence
	// isRunning is true during a round, and isDue when another must follow.
	isRunning, isDue bool
	// retryAt is zero unless a peer that failed in the last round may have a missing batch.
	retryAt    time.Time
	retryDelay time.Duration
}

// requestFillLocked is called for each range that the stream newly lacks.
func (st *stream) requestFillLocked() {
	st.filler.retryDelay = minFollowDelay
	st.startFillingLocked()
}

func (st *stream) startFillingLocked() {
	f := &st.filler
	if f.isDue, f.retryAt = true, (time.Time{}); !f.isRunning && len(st.listPeers()) > 0 {
		f.isRunning = st.server.startWorker(st.fillGaps)
		st.server.ticker.requestTick()
	}
}

func (st *stream) checkFillerLocked(now time.Time) {
	if f := &st.filler; f.isRunning {
		st.scheduleFanOutsLocked() // A feed's wait may have timed out.
	} else if !f.retryAt.IsZero() && now.After(f.retryAt) && !st.isClosed {
		st.startFillingLocked()
	}
}

// awaitsFillLocked requests the messages above cursor, and reports whether peers are being asked. A peer's
// feed does not wait, because that peer asks the others itself.
func (f *feed) awaitsFillLocked(cursor protocol.Sequence) bool {
	st := f.stream
	if !f.isPeer && cursor < st.filler.floor {
		st.filler.floor = cursor
		st.requestFillLocked()
	}
	return !f.isPeer && st.filler.isRunning
}

// mustDeclareGap lets a feed wait for half of the stream's deadline, so that the batches behind the gap are not late.
// When it returns false, the feed is flushed again later.
func (f *feed) mustDeclareGap(gap relaycore.Chunk) bool {
	st, now := f.stream, f.stream.server.config.Now()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if current := st.log.ReadChunk(f.cursor, gap.Last); len(current.Frames) > 0 || current.Last != gap.Last {
		return false // A batch of the gap has arrived since the feed read it.
	}
	if f.gapReachedAt.IsZero() {
		f.gapReachedAt = now
	}
	return !f.awaitsFillLocked(f.cursor) || now.Sub(f.gapReachedAt) >= st.route.Load().getDeadline()/2
}

func (st *stream) fillGaps() {
	for hasFailed := false; ; {
		gaps := st.startFillRound(hasFailed)
		if len(gaps) == 0 {
			return
		}
		hasFailed = false
		for _, gap := range slices.Backward(gaps) { // Live feeds wait at the latest.
			hasFailed = !st.fillGap(gap) || hasFailed
		}
	}
}

// startFillRound returns the gaps of the next round, or none to stop. hasFailed describes the round before.
func (st *stream) startFillRound(hasFailed bool) (gaps []relaycore.Gap) {
	f, now := &st.filler, st.server.config.Now()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	for gap, isFound := st.log.FindGap(f.floor); isFound && f.isDue; gap, isFound = st.log.FindGap(gap.Until) {
		gaps = append(gaps, gap)
	}
	if hasFailed && !f.isDue {
		f.retryAt, f.retryDelay = now.Add(f.retryDelay), 2*f.retryDelay
	}
	f.isRunning, f.isDue = len(gaps) > 0, false
	st.scheduleFanOutsLocked()
	return gaps
}

// findRemainder returns gap from its first message that is still missing.
func (st *stream) findRemainder(gap relaycore.Gap) (remainder relaycore.Gap, isFound bool) {
	st.mutex.Lock()
	defer st.mutex.Unlock()
	first, isFound := st.log.FindGap(gap.After)
	return relaycore.Gap{After: first.After, Until: gap.Until}, isFound && first.After < gap.Until
}

// fillGap asks followedPeerCount peers at a time. It reports whether the gap is filled or every peer is exhausted.
func (st *stream) fillGap(gap relaycore.Gap) (isFinal bool) {
	ctx, cancel := context.WithCancel(st.server.ctx)
	defer cancel()
	var requests errgroup.Group
	requests.SetLimit(followedPeerCount)
	var isFilled atomic.Bool
	peers := st.listPeers()
	for _, index := range rand.Perm(len(peers)) {
		requests.Go(func() (err error) {
			if remainder, isFound := st.findRemainder(gap); isFound {
				err = st.fetchRange(ctx, peers[index], remainder)
			}
			if _, isFound := st.findRemainder(gap); !isFound {
				isFilled.Store(true)
				cancel()
			}
			return err
		})
	}
	return requests.Wait() == nil || isFilled.Load()
}

// fetchRange returns nil once the peer is exhausted.
func (st *stream) fetchRange(ctx context.Context, peer *apiv1.RelayEndpoint, gap relaycore.Gap) error {
	release, err := st.waitForFetch(ctx, gap)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(ctx, fillTimeout)
	defer cancel()
	request := wire.EncodeControl(wire.TypeFetch, &apiv1.Fetch{StreamId: uint32(st.id), AfterSequence: uint64(gap.After), UntilSequence: uint64(gap.Until)})
	err = st.server.exchangeFrames(ctx, peer, request, func(frame wire.Frame) error {
		switch frame.Type() {
		case wire.TypeRepairData:
			return st.fillBatch(frame, &gap)
		case wire.TypeRepairEnd:
			return decodeAndHandle(frame, func(end *apiv1.RepairEnd) error {
				if end.GetHead() < uint64(gap.Until) {
					return fmt.Errorf("peer has head %d, expected at least %d", end.GetHead(), gap.Until)
				}
				return errPeerExhausted
			})
		default:
			return newUnexpectedFrameError(frame)
		}
	})
	if errors.Is(err, errPeerExhausted) {
		return nil
	}
	st.server.config.Logger.Debug("stopped filling a gap", "stream", st.id, "peer", peer.GetRelayId(), "cause", err)
	return err
}

// fillBatch takes a RepairData frame that must continue remainder, and advances remainder past it.
func (st *stream) fillBatch(repairData wire.Frame, remainder *relaycore.Gap) error {
	_, frame, err := relayclient.DecodeRepairData(repairData)
	if err != nil {
		return err
	}
	verified := st.route.Load()
	header, err := verified.verifier.VerifyFrame(frame)
	if err != nil {
		return err
	}
	if header.GetHead() <= remainder.After || header.FirstSequence > remainder.Until {
		return fmt.Errorf("peer sent first sequence %d, expected a batch of (%d, %d]", header.FirstSequence, remainder.After, remainder.Until)
	}
	remainder.After = header.GetHead()
	now := st.server.config.Now()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if st.isClosed || st.route.Load().publisherKey != verified.publisherKey {
		return nil
	}
	if header.HasReplacedKey && st.log.Classify(header, protocol.NewTimestamp(now)) != relaycore.Filled {
		return nil // The key may have leaked, so it extends no run.
	}
	st.appendFrameLocked(header, frame, nil, now)
	return nil
}
