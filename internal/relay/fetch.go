package relay

import (
	"cmp"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

var errNoPublisher = newRefusal(apiv1.CloseCode_CLOSE_CODE_COMPLETE, "relay has no publisher link to follow")

// fetch is the role of a stream peer that follows this relay. A peer has at most one for each stream.
type fetch struct {
	feed
	key           identity.PublicKey
	afterSequence uint64
}

// authorizePeer returns the stream if key may fetch and probe it.
func (s *Server) authorizePeer(c *connection, id uint32, key identity.PublicKey) (*stream, error) {
	st, err := s.getStream(protocol.StreamID(id))
	if err != nil {
		return nil, err
	}
	if err := st.route.Load().authorizePeer(key); err != nil {
		return nil, err
	}
	c.recordAuthorization()
	return st, nil
}

func (s *Server) authorizeFetch(c *connection, key identity.PublicKey, frame wire.Frame) (role, error) {
	var request apiv1.Fetch
	if err := frame.DecodeControl(&request); err != nil {
		return nil, err
	}
	st, err := s.authorizePeer(c, request.GetStreamId(), key)
	if err != nil {
		return nil, err
	}
	if !st.readView(maxSequence, maxSequence).hasPublisher {
		return nil, errNoPublisher
	}
	c.shard = st.pickShard()
	return &fetch{feed: feed{connection: c, stream: st, isPeer: true}, key: key, afterSequence: request.GetAfterSequence()}, nil
}

func (f *fetch) start() error {
	st := f.stream
	st.mutex.Lock()
	if replaced := st.fetches[f.key]; replaced != nil {
		replaced.postClose(errReplaced)
	}
	st.fetches[f.key] = f
	st.addFeedLocked(&f.feed)
	st.mutex.Unlock()
	_, err := f.setMode(&apiv1.SetMode{Start: apiv1.Start_START_AFTER, AfterSequence: f.afterSequence})
	f.frameCount = 0 // No SubscribeAck shows the latest Heartbeat or RunEnd.
	f.flush()
	return err
}

func (f *fetch) stop() {
	f.stopLagging()
	st := f.stream
	st.mutex.Lock()
	defer st.mutex.Unlock()
	st.removeFeedLocked(&f.feed)
	if st.fetches[f.key] == f {
		delete(st.fetches, f.key)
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

func (f *fetch) checkTimeouts(now time.Time) error {
	return cmp.Or(f.feed.checkTimeouts(now), f.stream.route.Load().authorizePeer(f.key))
}
