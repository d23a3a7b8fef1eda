package relay

import (
	"cmp"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

var (
	errNoPublisher = newRefusal(apiv1.CloseCode_CLOSE_CODE_COMPLETE, "relay has no publisher link to follow")
	errRangeSent   = newRefusal(apiv1.CloseCode_CLOSE_CODE_COMPLETE, "relay has sent what it retains of the range")
)

// fetchID identifies a fetch. For each stream a peer has at most one that follows, and one of a range.
type fetchID struct {
	key     identity.PublicKey
	isRange bool
}

// fetch is the role of a stream peer that follows this relay, or fills a gap from it.
type fetch struct {
	feed
	id      fetchID
	request *apiv1.Fetch
}

// authorizePeer returns the stream if key may probe it, and fetch a live feed or, with isRange, a range.
func (s *Server) authorizePeer(c *connection, id uint32, key identity.PublicKey, isRange bool) (*stream, error) {
	st, err := s.getStream(protocol.StreamID(id))
	if err != nil {
		return nil, err
	}
	if err := st.route.Load().authorizePeer(key, isRange); err != nil {
		return nil, err
	}
	c.recordAuthorization()
	return st, nil
}

// maxFirstFetchBytes bounds the history that the live batches of an empty peer wait behind.
const maxFirstFetchBytes = wire.MaxBatchSize

func (s *Server) authorizeFetch(c *connection, key identity.PublicKey, frame wire.Frame) (role, error) {
	var request apiv1.Fetch
	if err := frame.DecodeControl(&request); err != nil {
		return nil, err
	}
	st, err := s.authorizePeer(c, request.GetStreamId(), key, request.GetUntilSequence() != 0)
	if err != nil {
		return nil, err
	}
	c.shard = st.pickShard()
	return &fetch{feed: feed{connection: c, stream: st, isPeer: true}, id: fetchID{key, request.GetUntilSequence() != 0}, request: &request}, nil
}

func (f *fetch) start() error {
	st := f.stream
	st.mutex.Lock()
	if replaced := st.fetches[f.id]; replaced != nil {
		replaced.postClose(errReplaced)
	}
	st.fetches[f.id] = f
	st.requestTickLocked(st.server.config.Now())
	st.addFeedLocked(&f.feed)
	mode := &apiv1.SetMode{Start: apiv1.Start_START_AFTER, AfterSequence: f.request.GetAfterSequence()}
	if mode.AfterSequence == 0 && st.log.GetByteCount() > maxFirstFetchBytes {
		mode.AfterSequence = uint64(st.log.GetLatestCursor())
	}
	st.mutex.Unlock()
	defer f.flush()
	if f.id.isRange {
		return f.queueRepair(&apiv1.Repair{AfterSequence: f.request.GetAfterSequence(), UntilSequence: f.request.GetUntilSequence()})
	}
	_, err := f.setMode(mode)
	f.frameCount, f.isStalled = 0, false // No SubscribeAck shows the latest Heartbeat or RunEnd, or the status.
	f.awaitsPublisher = f.request.GetAwaitsPublisher()
	return err
}

func (f *fetch) stop() {
	f.stopLagging()
	st := f.stream
	st.mutex.Lock()
	defer st.mutex.Unlock()
	st.removeFeedLocked(&f.feed)
	if st.fetches[f.id] == f {
		delete(st.fetches, f.id)
	}
}

func (f *fetch) handleFrames(frames []wire.Frame) error {
	f.refillCredit()
	for _, frame := range frames {
		if frame.Type() != wire.TypePing {
			return newUnexpectedFrameError(frame)
		}
		if err := cmp.Or(f.credit.spendControlFrame(), decodeAndHandle(frame, f.answerPing)); err != nil {
			return err
		}
	}
	f.flush()
	return nil
}

func (f *fetch) checkTimeouts(now time.Time) (time.Time, error) {
	return now, cmp.Or(f.feed.checkTimeouts(now), f.stream.route.Load().authorizePeer(f.id.key, f.id.isRange))
}
