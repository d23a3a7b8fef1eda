package relay

import (
	"bytes"
	"cmp"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/relay/admission"
)

var errReplaced = newRefusal(apiv1.CloseCode_CLOSE_CODE_REPLACED, "the same key has opened another connection for the stream")

// subscriber is the role of a ticket holder's connection.
type subscriber struct {
	feed
	// access changes only on the shard with stream.mutex held.
	access access
	// firstMode is nil once it is acknowledged.
	firstMode *apiv1.SetMode
	// admitted is the subscriber's entry in Server.subscribers.
	admitted admission.Request
	// revocationVersion is that of the last list against which access was tested.
	revocationVersion uint64
	// isRedundant is Subscribe.redundant, or the last Ping.redundant.
	isRedundant bool
	// countedBytes is stream.batchBytes at the last countDemandLocked.
	countedBytes int64
	// isReplaced is set at once, while the close that is posted may wait behind further input.
	isReplaced atomic.Bool
	// unreadAckCount counts the consecutive SubscribeAck frames that were sent to a blocked socket.
	unreadAckCount int
	// probes await this subscriber's receipts, and the last was sent at probedAt. stream.mutex guards both.
	probes   []*pendingProbe
	probedAt time.Time
	// reportedAt is the time of the last accepted loss report.
	reportedAt time.Time
}

func (s *Server) authorizeSubscriber(c *connection, client *Client) (role, error) {
	var request apiv1.Subscribe
	if err := client.FirstFrame.DecodeControl(&request); err != nil {
		return nil, err
	}
	st, err := s.getStream(protocol.StreamID(request.GetTicket().GetStreamId()))
	if err != nil {
		return nil, err
	}
	now, current := s.config.Now(), st.route.Load()
	granted, err := current.verifyTicket(request.GetTicket(), now)
	if err != nil {
		return nil, err
	}
	if granted.serviceKey != current.serviceKey { // A replaced key may have leaked.
		return nil, newReplacedKeyRefusal(granted)
	}
	if err := ticket.VerifyProof(request.GetProof(), granted.subscriberKey, s.config.Network, s.nodeKey, client.Binding); err != nil {
		return nil, newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "%v", err)
	}
	revocationVersion, err := st.checkRevocation(granted, 0, now)
	if err != nil {
		return nil, err
	}
	c.recordAuthorization()
	if request.GetMode().GetStart() == apiv1.Start_START_NEW && st.readView(maxSequence, maxSequence).isClosed {
		return nil, st.newClosedRefusal()
	}
	if request.GetMode().GetStart() != apiv1.Start_START_AFTER && st.awaitsRecordedEnd.Load() && st.lacksPublisher() {
		return nil, newRefusal(apiv1.CloseCode_CLOSE_CODE_NOT_ASSIGNED, "relay has yet to read the run log of stream %d", st.id)
	}
	c.shard = st.pickShard()
	return &subscriber{
		feed: feed{connection: c, stream: st, isPage: client.IsPage}, access: granted, firstMode: cmp.Or(request.GetMode(), new(apiv1.SetMode)),
		isRedundant: request.GetRedundant(), revocationVersion: revocationVersion,
	}, nil
}

func (sub *subscriber) start() error {
	sub.batchLimit = sub.stream.openBatchLimit(sub.access)
	if err := sub.register(); err != nil {
		return err
	}
	if err := sub.acknowledgeMode(sub.firstMode); err != nil {
		return err
	}
	sub.flush()
	return nil
}

// register replaces the key's earlier connection, and counts the subscriber against the relay's capacity.
func (sub *subscriber) register() error {
	s, st := sub.stream.server, sub.stream
	sub.admitted = sub.newCapacityRequest()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	if replaced := st.subscribers[sub.access.subscriberKey]; replaced != nil {
		s.subscribers.Remove(replaced)
		replaced.isReplaced.Store(true)
		replaced.postClose(errReplaced)
	}
	if !s.subscribers.ReserveBandwidth(sub.admitted) {
		return errNoBandwidth
	}
	limit := cmp.Or(s.config.Limits.MaxConnections, s.declaredCapacity)
	if displaced, isFull := s.subscribers.Admit(sub, sub.admitted, limit); displaced == sub {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_OVERLOADED, "relay has its limit of %d subscriptions", limit)
	} else if isFull {
		displaced.postClose(newRefusal(apiv1.CloseCode_CLOSE_CODE_DISPLACED, "relay has its limit of %d subscriptions, and admitted one of higher priority", limit))
	}
	st.subscribers[sub.access.subscriberKey] = sub
	st.follower.isNeeded = true
	st.requestTickLocked(s.config.Now())
	if sub.access.batchLimit > 0 { // The ticket's grant has just had the route.
		sub.signedRoute = st.signedRoute
	}
	st.addFeedLocked(&sub.feed)
	return nil
}

func (sub *subscriber) newCapacityRequest() admission.Request {
	s, r := sub.stream.server, sub.stream.route.Load()
	request := admission.Request{Sponsor: protocol.SponsorID(r.GetSponsorId()), Stream: sub.stream.id, Pay: r.GetPayPerEpoch() / uint64(len(r.GetRelays()))}
	request.BatchLimit, request.IsUnmetered = sub.access.batchLimit, sub.isUnmetered()
	holder := r.GetRelays()[protocol.GetPrimaryPosition(sub.access.slot, len(r.GetRelays()))]
	switch isHolder := bytes.Equal(holder.GetNodeKey(), s.nodeKey[:]); {
	case sub.isRedundant:
		request.Priority = admission.Redundant
	case sub.access.isBestEffort && isHolder:
		request.Priority = admission.BestEffortPrimary
	case sub.access.isBestEffort:
		request.Priority = admission.BestEffortBackup
	case isHolder:
		request.Priority = admission.Primary
	default:
		request.Priority = admission.Backup
	}
	return request
}

// updateAdmission follows a change of the ticket, the mode or the route.
func (sub *subscriber) updateAdmission() error {
	s, request, wasUnmetered := sub.stream.server, sub.newCapacityRequest(), sub.admitted.IsUnmetered
	if request == sub.admitted {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wasUnmetered && !s.subscribers.ReserveBandwidth(request) {
		return errNoBandwidth
	}
	sub.admitted = request
	s.subscribers.Update(sub, request)
	return nil
}

func (sub *subscriber) stop() {
	sub.stopLagging()
	s, st := sub.stream.server, sub.stream
	s.mutex.Lock()
	defer s.mutex.Unlock()
	st.mutex.Lock()
	defer st.mutex.Unlock()
	s.subscribers.Remove(sub)
	sub.countDemandLocked()
	st.removeFeedLocked(&sub.feed)
	st.detachCursorLocked(sub, s.config.Now())
	if st.subscribers[sub.access.subscriberKey] == sub {
		delete(st.subscribers, sub.access.subscriberKey)
	}
}

func (sub *subscriber) checkTimeouts(now time.Time) (nextAt time.Time, err error) {
	sub.recordDemand()
	isBlocked := sub.socket.IsBlocked() || sub.isWaitingForOutput
	if isBlocked {
		sub.stream.recordBacklog(now)
	}
	nextAt, accessErr := sub.stream.route.Load().checkAccess(sub.access, now)
	if isBlocked || !sub.laggedAt.IsZero() {
		nextAt = now
	}
	sub.revocationVersion, err = sub.stream.checkRevocation(sub.access, sub.revocationVersion, now)
	return nextAt, cmp.Or(err, sub.feed.checkTimeouts(now), accessErr, sub.updateAdmission())
}

func (sub *subscriber) handleFrames(frames []wire.Frame) error {
	if sub.isReplaced.Load() {
		return errReplaced
	}
	sub.refillCredit()
	for _, frame := range frames {
		if err := sub.handleFrame(frame); err != nil || sub.hasSentClose {
			return err
		}
	}
	sub.flush()
	return nil
}

func (sub *subscriber) handleFrame(frame wire.Frame) error {
	if frame.Type() == wire.TypeRepair {
		if sub.access.batchLimit > 0 {
			return newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "a ticket with batch_limit %d has no repairs", sub.access.batchLimit)
		}
		return decodeAndHandle(frame, sub.queueRepair)
	}
	if err := sub.credit.spendControlFrame(); err != nil {
		return err
	}
	switch frame.Type() {
	case wire.TypeSetMode:
		return decodeAndHandle(frame, sub.acknowledgeMode)
	case wire.TypeRenew:
		return decodeAndHandle(frame, sub.renewTicket)
	case wire.TypeReceipt:
		return decodeAndHandle(frame, sub.handleReceipt)
	case wire.TypePing:
		return decodeAndHandle(frame, sub.handlePing)
	default:
		return newUnexpectedFrameError(frame)
	}
}

func (sub *subscriber) handlePing(ping *apiv1.Ping) error {
	if ping.Redundant != nil {
		sub.isRedundant = ping.GetRedundant()
		if err := sub.updateAdmission(); err != nil {
			return err
		}
	}
	return sub.answerPing(ping)
}

func (sub *subscriber) acknowledgeMode(mode *apiv1.SetMode) error {
	// The acknowledgement cannot wait in the queue, because it marks the point where the mode changes.
	if sub.unreadAckCount++; !sub.socket.IsBlocked() {
		sub.unreadAckCount = 0
	} else if sub.unreadAckCount > maxQueuedFrames {
		return errUnreadAnswers
	}
	sub.stream.mutex.Lock()
	sub.countDemandLocked()
	sub.stream.mutex.Unlock()
	ack, err := sub.setMode(mode)
	if err != nil {
		return err
	}
	if sub.firstMode = nil; sub.isLive {
		sub.stream.attachCursor(sub.access.subscriberKey)
	}
	if r := sub.stream.route.Load(); sub.access.subscriberKey == r.serviceKey {
		ack.ServiceKeyEndorsement = r.GetServiceKeyEndorsement()
	}
	sub.sendControl(wire.TypeSubscribeAck, ack)
	return nil
}

func (sub *subscriber) renewTicket(renewal *apiv1.Renew) error {
	s, st := sub.stream.server, sub.stream
	sub.credit.chargeVerification()
	granted, err := st.route.Load().verifyTicket(renewal.GetTicket(), s.config.Now())
	if err != nil {
		return err
	}
	if granted.subscriberKey != sub.access.subscriberKey {
		return newRefusal(apiv1.CloseCode_CLOSE_CODE_UNAUTHORIZED, "renewed ticket is for key %s, expected %s", granted.subscriberKey, sub.access.subscriberKey)
	}
	if granted.revocationTag != sub.access.revocationTag {
		if sub.revocationVersion, err = st.checkRevocation(granted, 0, s.config.Now()); err != nil {
			return err
		}
	}
	limit := st.openBatchLimit(granted)
	st.mutex.Lock()
	sub.countDemandLocked()
	sub.access, sub.batchLimit = granted, limit
	st.mutex.Unlock()
	return sub.updateAdmission()
}

func (sub *subscriber) handleReceipt(receipt *apiv1.Receipt) error {
	if len(receipt.GetNonce()) == 0 {
		sub.queueLossReport(receipt)
	} else {
		sub.returnReceipt(receipt)
	}
	return nil
}
