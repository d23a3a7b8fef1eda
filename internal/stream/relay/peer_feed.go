package relay

import (
	"context"
	"fmt"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

func (s *Server) exchangeFrames(ctx context.Context, peer *apiv1.RelayEndpoint, request []byte, handleFrame func(wire.Frame) error) error {
	return relayclient.ExchangeFrames(ctx, s.config.Dial, s.certificate, peer, request, handleFrame)
}

// peerFeed is the live feed of a peer, which is not trusted.
type peerFeed struct {
	stream *stream
	route  *route
	peer   *apiv1.RelayEndpoint
	// latest is the peer's last signed frame. Only a later one may reset silenceTimer, which ends the feed.
	latest       wire.Header
	silenceTimer *time.Timer
}

// start sends request, and calls recordEndLocked with stream.mutex held.
func (f *peerFeed) start(request []byte, handleFrame func(wire.Frame) error, recordEndLocked func(cause error)) context.CancelFunc {
	st, s := f.stream, f.stream.server
	ctx, cancel := context.WithCancel(s.ctx)
	f.route, f.silenceTimer = st.route.Load(), time.AfterFunc(s.config.getSilenceTimeout(), cancel)
	s.workers.Go(func() {
		defer cancel()
		defer f.silenceTimer.Stop()
		cause := s.exchangeFrames(ctx, f.peer, request, handleFrame)
		s.config.Logger.Debug("stopped following", "stream", st.id, "peer", f.peer.GetRelayId(), "cause", cause)
		st.mutex.Lock()
		defer st.mutex.Unlock()
		recordEndLocked(cause)
	})
	return cancel
}

func (f *peerFeed) verifyFrame(frame wire.Frame) (wire.Header, error) {
	header, err := f.route.verifier.VerifyFrame(frame)
	if err == nil && !header.IsAfter(f.latest) {
		err = fmt.Errorf("peer sent first sequence %d out of order", header.FirstSequence)
	}
	f.latest = header
	return header, err
}

func (f *peerFeed) resetSilenceTimer() {
	f.silenceTimer.Reset(f.stream.server.config.getSilenceTimeout())
}
