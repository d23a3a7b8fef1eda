package relay

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// maxExchangedProofs covers a branchSet, the log's latest frame and its highest run.
const maxExchangedProofs = wire.MaxBranchCount + 2

// exchangeState shows the current route what the relay has acknowledged under an earlier one. A majority of each may have
// confirmed another run, and the subscribers of one would never see a frame of the other.
type exchangeState struct {
	// isRunning is true from a request until every relay of the route has answered.
	isRunning    bool
	requestCount uint64
}

// mayHaveOtherRelays reports whether r, or a route that the relay has missed since previous, has other relays than previous.
func (r *route) mayHaveOtherRelays(previous *route) bool {
	return r.GetRouteVersion()-previous.GetRouteVersion() > 1 || !slices.Equal(r.listRelayIDs(), previous.listRelayIDs())
}

func (st *stream) requestExchangeLocked() {
	exchange := &st.exchange
	exchange.requestCount++
	if !exchange.isRunning && st.server.config.GetRoute != nil && (st.log.GetRun() != (wire.Run{}) || len(st.branches.entries) > 0) {
		exchange.isRunning = true
		st.server.startWorker(st.runExchange)
	}
}

// getExchangeVersionLocked returns a number above 0 that rises whenever the peers must be asked again.
func (st *stream) getExchangeVersionLocked() uint64 {
	return 1 + st.exchange.requestCount + st.branches.version
}

// retryUntilDone repeats attempt with a backoff, until it succeeds or the Server closes.
func (s *Server) retryUntilDone(attempt func() (isDone bool)) {
	for attemptCount := 0; s.exchangeLimiter.Wait(s.ctx) == nil && !attempt(); attemptCount++ {
		_ = retry.Sleep(s.ctx, retry.GetDelay(attemptCount, minFollowDelay, s.config.getSilenceTimeout())) // Wait fails too.
	}
}

func (st *stream) runExchange() {
	// versionByPeer has the exchange version of each peer's last answered request. stream.mutex guards it.
	versionByPeer := make(map[uint32]uint64)
	st.server.retryUntilDone(func() bool {
		peers, err := st.listCurrentPeers()
		if err != nil {
			return false
		}
		var calls sync.WaitGroup
		st.mutex.Lock()
		version := st.getExchangeVersionLocked()
		request := &apiv1.ProofExchange{StreamId: uint32(st.id), HeadProofs: append(st.branches.listProofs(), st.log.ProveHead())}
		if !st.log.IsHeadProven() {
			request.HeadProofs = append(request.HeadProofs, st.log.ProveRun())
		}
		st.scheduleAnnouncementsLocked(st.server.config.Now())
		var hasFailed atomic.Bool
		for _, peer := range peers {
			if versionByPeer[peer.GetRelayId()] == version {
				continue
			}
			calls.Go(func() {
				if !st.exchangeProofs(peer, request) {
					hasFailed.Store(true)
					return
				}
				st.mutex.Lock()
				defer st.mutex.Unlock()
				versionByPeer[peer.GetRelayId()] = version
			})
		}
		st.mutex.Unlock()
		calls.Wait()
		st.mutex.Lock()
		defer st.mutex.Unlock()
		st.exchange.isRunning = hasFailed.Load() || version != st.getExchangeVersionLocked()
		return !st.exchange.isRunning
	})
}

// listCurrentPeers asks the ledger if the relay has left the stream.
func (st *stream) listCurrentPeers() ([]*apiv1.RelayEndpoint, error) {
	st.mutex.Lock()
	isAssigned := st.unassignedAt.IsZero() && !st.isClosed
	st.mutex.Unlock()
	if isAssigned {
		return st.listPeers(), nil
	}
	current, err := st.server.config.GetRoute(st.server.ctx, st.id)
	if current == nil && err == nil {
		return st.listLastPeers()
	}
	return (&route{StreamRoute: current}).listPeers(st.server.nodeKey), err
}

// listLastPeers returns the last relays of a closed stream if the relay has missed a route, because subscribers ask only those.
// Before rules 3 the known peers stand in for them. After the retention time those have removed the stream.
func (st *stream) listLastPeers() ([]*apiv1.RelayEndpoint, error) {
	s, known := st.server, st.route.Load()
	st.mutex.Lock()
	isExpired := st.unassignedAt.IsZero() || st.isUnassignedForLocked(wire.GetRetentionTime(s.config.EpochLength), s.config.Now())
	st.mutex.Unlock()
	if isExpired {
		return nil, nil
	}
	record, err := s.config.GetStream(s.ctx, st.id)
	if err != nil || protocol.CountLaterChanges(known.StreamRoute, record) <= 0 {
		return nil, err
	}
	return (&route{StreamRoute: cmp.Or(record.GetLastRoute(), known.StreamRoute)}).listPeers(s.nodeKey), nil
}

// exchangeProofs reports whether peer has answered request.
func (st *stream) exchangeProofs(peer *apiv1.RelayEndpoint, request *apiv1.ProofExchange) (isAnswered bool) {
	s := st.server
	if s.exchangeLimiter.Wait(s.ctx) != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	defer cancel()
	err := s.peerDialer.exchangeFrames(ctx, peer, wire.EncodeControl(wire.TypeProofExchange, request), func(frame wire.Frame) error {
		if isAnswered || frame.Type() != wire.TypeProofExchange {
			return newUnexpectedFrameError(frame)
		}
		isAnswered = true
		return decodeAndHandle(frame, func(answer *apiv1.ProofExchange) error {
			_, err := st.mergeProofs(answer.GetHeadProofs())
			return err
		})
	})
	if !isAnswered {
		s.config.Logger.Debug("proof exchange failed", "stream", st.id, "peer", peer.GetRelayId(), "error", err)
	}
	return isAnswered
}

// mergeProofs follows the highest run among proofs, so that no lower one is confirmed any longer, and keeps them as
// branches. It returns the proofs of the relay's own runs that the sender's may hide.
func (st *stream) mergeProofs(proofs [][]byte) (answer [][]byte, err error) {
	if len(proofs) > maxExchangedProofs {
		return nil, fmt.Errorf("%w: ProofExchange has %d proofs, limit is %d", wire.ErrMalformedFrame, len(proofs), maxExchangedProofs)
	}
	var verified []branch
	now := st.server.config.Now()
	for _, proof := range proofs {
		entry := st.route.Load().verifyBranch(proof)
		if entry.header.RunID == 0 { // The sender's view of the publisher key may differ.
			continue
		}
		// A minority run hides no lower run from its subscribers.
		if verified = append(verified, entry); !entry.header.RunID.IsMinority() {
			st.raiseRun(proof, now)
		}
	}
	st.mutex.Lock()
	defer st.mutex.Unlock()
	ownRun, ownProof := st.log.GetRun(), st.log.ProveHead()
	st.addBranchLocked(ownProof)
	for _, entry := range verified {
		st.insertBranchLocked(entry)
		if run := entry.header.GetRun(); run.Generation == ownRun.Generation && run != ownRun && !run.ID.IsMinority() && !entry.header.IsClaim() {
			answer = [][]byte{ownProof} // Neither run replaces the other.
		}
	}
	st.scheduleAnnouncementsLocked(now)
	return append(answer, st.branches.listProofs()...), nil
}

// addConfirmedProof takes a stopped publisher's last confirmed batch. That implies no move, so no other branch is announced.
func (st *stream) addConfirmedProof(proof wire.HeadProof) {
	entry := st.route.Load().verifyBranch(proof)
	entry.announceAt = st.server.config.Now().Add(st.route.Load().getDeadline())
	st.mutex.Lock()
	defer st.mutex.Unlock()
	st.insertBranchLocked(entry)
}

// exchangeAnswer is the role of a client that has sent a ProofExchange.
type exchangeAnswer struct {
	refusedRole
	connection *connection
	answer     *apiv1.ProofExchange
}

func (s *Server) answerProofExchange(c *connection, key identity.PublicKey, frame wire.Frame) (role, error) {
	var request apiv1.ProofExchange
	if err := frame.DecodeControl(&request); err != nil {
		return nil, err
	}
	st, err := s.getStream(protocol.StreamID(request.GetStreamId()))
	if err != nil {
		return nil, err
	}
	var proofs [][]byte
	if r := st.route.Load(); len(request.GetHeadProofs()) == 1 && (key == r.publisherKey || bytes.Equal(key[:], r.GetPreviousPublisherKey())) {
		st.addConfirmedProof(request.GetHeadProofs()[0])
	} else if request.GetStreamClosed() && key == r.serviceKey {
		s.acceptClosureNotice(st)
	} else {
		proofs, err = st.mergeProofs(request.GetHeadProofs())
	}
	return exchangeAnswer{
		refusedRole: refusedRole{newRefusal(apiv1.CloseCode_CLOSE_CODE_COMPLETE, "relay has sent its proofs")},
		connection:  c, answer: &apiv1.ProofExchange{StreamId: request.GetStreamId(), HeadProofs: proofs},
	}, err
}

func (a exchangeAnswer) start() error {
	a.connection.sendControl(wire.TypeProofExchange, a.answer)
	return a.cause
}

// startStoredExchangesLocked covers the streams of the run file that the first routes lack. Each record stays in the file until
// its exchange has ended.
func (s *Server) startStoredExchangesLocked() {
	for id, record := range s.runFile.loaded {
		record.NeedsExchange = s.config.GetRoute != nil && len(record.Proof) > 0
		if s.runFile.loaded[id] = record; record.NeedsExchange {
			s.startWorker(func() { s.runStoredExchange(id, record) })
		}
	}
}

func (s *Server) runStoredExchange(id protocol.StreamID, record runRecord) {
	var open *apiv1.StreamRoute
	var closed *apiv1.Stream
	s.retryUntilDone(func() bool {
		var err error
		if open, err = s.config.GetRoute(s.ctx, id); open == nil && err == nil {
			closed, err = s.config.GetStream(s.ctx, id)
		}
		return err == nil
	})
	retentionEnd := time.Now().Add(wire.GetRetentionTime(s.config.EpochLength))
	encoded := open
	if last := closed.GetLastRoute(); last != nil {
		encoded, last.RouteVersion = last, record.RouteVersion // listLastPeers compares it with the closed record.
	}
	if current, err := s.decodeRoute(encoded); err == nil {
		detached := newStream(s, current)
		detached.isClosed, detached.unassignedAt = true, s.config.Now()
		if _, err := detached.mergeProofs(record.listProofs()); err == nil {
			detached.runExchange()
		}
	}
	if open == nil { // The subscribers of a closed stream ask for the record.
		_ = retry.Sleep(s.ctx, time.Until(retentionEnd)) // The record then stays in the file.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isUnassigned := s.runFile.loaded[id]; isUnassigned && s.ctx.Err() == nil {
		record.NeedsExchange = false
		s.runFile.loaded[id] = record
	}
}
