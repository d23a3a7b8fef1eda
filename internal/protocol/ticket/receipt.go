package ticket

import (
	"encoding/binary"
	"fmt"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const receiptDomain identity.Domain = "receipt.2"

// MaxNonceSize is the longest probe nonce that a subscriber signs.
const MaxNonceSize = 32

// maxReceiptSize is above the size of any receipt without unknown fields. Those are unsigned, and would let one
// subscriber push a whole batch of forwarded reports past the sentinel's request limit.
const maxReceiptSize = 550

// The signed payload is the ticket's payload (80) | relay ID (4) | received count (4) | missed count (4) | head (8) |
// signing time (8) | subscription age (8) | flags (1: unavailable, 2: WebSocket) | nonce, with big-endian integers.
func (s Stream) encodeReceipt(receipt *apiv1.Receipt) []byte {
	payload := s.encodeTicket(receipt.GetTicket())
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetRelayId())
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetReceivedCount())
	payload = binary.BigEndian.AppendUint32(payload, receipt.GetMissedCount())
	payload = binary.BigEndian.AppendUint64(payload, receipt.GetHead())
	payload = binary.BigEndian.AppendUint64(payload, uint64(receipt.GetSignedAtMs()))
	payload = binary.BigEndian.AppendUint64(payload, uint64(receipt.GetSubscriptionAgeMs()))
	var flags byte
	if receipt.GetUnavailable() {
		flags |= 1
	}
	if receipt.GetWebsocket() {
		flags |= 2
	}
	return append(append(payload, flags), receipt.GetNonce()...)
}

// reportersPerRelay is the expected number of report rights for one relay. It bounds the traffic of reports, and a
// relay that fails a tenth of its subscribers still fails about twenty holders, half of whose reports colluders may discard.
const reportersPerRelay = 250

// GetServiceShare returns the share of a relay's service that one subscription stands for. trafficShare and
// accountShare are its shares of the relay's deliveries and subscriptions.
func GetServiceShare(trafficShare, accountShare float64) float64 {
	return (trafficShare + accountShare) / 2
}

// GetReportProbability returns the probability that a subscription gets a report right. A right outlasts the rates that
// are known when it is issued, so each of the relay's streamCount streams has reporters among its subscriberCount
// subscribers there, as if all streams had equal traffic.
func GetReportProbability(serviceShare float64, streamCount int, subscriberCount float64) float64 {
	equalTrafficShare := 1 / max(1, float64(streamCount)) / max(1, subscriberCount)
	return min(1, reportersPerRelay*max(serviceShare, GetServiceShare(equalTrafficShare, 0)))
}

// SignReceipt sets receipt.Signature.
func (s Stream) SignReceipt(subscriberKey identity.PrivateKey, receipt *apiv1.Receipt) {
	receipt.Signature = subscriberKey.Sign(receiptDomain, s.Network, s.encodeReceipt(receipt))
}

// VerifyReceipt checks the receipt's ticket and signature, and the report right of a loss report. It returns the
// subscriber key.
func (s Stream) VerifyReceipt(receipt *apiv1.Receipt, now protocol.Timestamp) (identity.PublicKey, error) {
	if len(receipt.GetNonce()) > MaxNonceSize {
		return identity.PublicKey{}, fmt.Errorf("%w: receipt nonce has %d bytes, limit is %d", ErrInvalid, len(receipt.GetNonce()), MaxNonceSize)
	}
	if size := receipt.SizeVT(); size > maxReceiptSize {
		return identity.PublicKey{}, fmt.Errorf("%w: receipt has %d bytes, limit is %d", ErrInvalid, size, maxReceiptSize)
	}
	subscriber, err := s.Verify(receipt.GetTicket(), now)
	if err != nil {
		return identity.PublicKey{}, err
	}
	if !subscriber.Verify(receiptDomain, s.Network, s.encodeReceipt(receipt), receipt.GetSignature()) {
		return identity.PublicKey{}, fmt.Errorf("%w: receipt is not by subscriber key %s", ErrInvalid, subscriber)
	}
	if len(receipt.GetNonce()) > 0 {
		return subscriber, nil
	}
	if !isReportRight(receipt.GetReportRight(), receipt.GetTicket()) {
		return identity.PublicKey{}, fmt.Errorf("%w: subscriber key %s has no report right", ErrInvalid, subscriber)
	}
	return subscriber, nil
}

// ListRelays returns the relays of route in the order of slot, without vacant positions: the primary, then the backups.
func ListRelays(route *apiv1.StreamRoute, slot protocol.Slot) (relays []*apiv1.RelayEndpoint) {
	if len(route.GetRelays()) == 0 {
		return nil
	}
	for _, position := range protocol.GetPositionOrder(slot, len(route.GetRelays())) {
		if relay := route.GetRelays()[position]; relay.GetRelayId() != 0 {
			relays = append(relays, relay)
		}
	}
	return relays
}

// GetPrimaryRelay returns the first of ListRelays, or nil when every position is vacant.
func GetPrimaryRelay(route *apiv1.StreamRoute, slot protocol.Slot) *apiv1.RelayEndpoint {
	return append(ListRelays(route, slot), nil)[0]
}
