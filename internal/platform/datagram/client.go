package datagram

import (
	"bytes"
	"context"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/crypto/cryptobyte"

	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// minRetransmitDelay is that of TCP's first packet.
const minRetransmitDelay = time.Second

// GetRetransmitDelay returns the time after which an answer counts as lost, if an offer has taken roundTrip.
func GetRetransmitDelay(roundTrip time.Duration) time.Duration {
	return minRetransmitDelay + 2*roundTrip
}

// Offer is a server's answer to a hello. The server holds Key.
type Offer struct {
	Key        identity.PublicKey
	Credential []byte
	// Delay is the time since the hello.
	Delay time.Duration
	// ExpectedWait is that in the server's queue, and at most Exchange.MaxWait.
	ExpectedWait time.Duration
}

// Exchange is a client's side of one request.
type Exchange struct {
	// Label selects the server's queue, and is not encrypted.
	Label   string
	Request []byte
	// MaxWait is that of the label's queue. An offer states the expected wait for the empty label.
	MaxWait time.Duration
	// AcceptOffer decides whether the server gets Request. Its error ends the exchange.
	AcceptOffer func(Offer) error
}

// Run returns the response, or an error such as ErrDeclined or an *overload.BusyError. It sends one hello, because a
// silent server may be out of reach for UDP, and retransmits the request until ctx ends. It closes socket.
func (e Exchange) Run(ctx context.Context, socket net.Conn) ([]byte, error) {
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	if len(e.Label) > maxLabelSize || len(e.Request) > MaxRequestSize {
		return nil, fmt.Errorf("label and request have %d and %d bytes, limits are %d and %d", len(e.Label), len(e.Request), maxLabelSize, MaxRequestSize)
	}
	c, startedAt := &conversation{socket: socket}, time.Now()
	_, _ = rand.Read(c.id[:]) // It never fails.
	var offer *parsedOffer
	if err := c.sendPacket(append(newPacket(typeHello, c.id, helloSize-headerSize), clientVersion)[:helloSize], time.Time{}, func(packetType byte, body []byte) (bool, error) {
		if packetType == typeOffer {
			offer = parseOffer(bytes.Clone(body))
		}
		return offer != nil, nil
	}); err != nil {
		return nil, err
	}
	offer.Delay, offer.ExpectedWait = time.Since(startedAt), min(offer.ExpectedWait, e.MaxWait)
	if err := e.AcceptOffer(offer.Offer); err != nil {
		return nil, err
	}
	request, sender, err := e.sealRequest(c.id, offer)
	if err != nil {
		return nil, err
	}
	response := partialResponse{conversation: c}
	for wait, delay := offer.ExpectedWait, GetRetransmitDelay(offer.Delay); ; wait, delay = 0, retry.AddJitter(2*delay) {
		response.hasNewPart, response.hasEnd = false, false
		if err := c.sendPacket(request, time.Now().Add(wait+delay), response.addPacket); err == nil {
			break
		} else if !errors.Is(err, os.ErrDeadlineExceeded) {
			return nil, err
		} else if response.hasEnd && !response.hasNewPart {
			return nil, ErrUndeliverable
		}
	}
	responseCipher, err := newResponseCipher(sender.Export)
	if err != nil {
		return nil, err
	}
	return responseCipher.Open(nil, nil, slices.Concat(response.parts...), nil)
}

// conversation is the packets of one exchange.
type conversation struct {
	socket net.Conn
	id     exchangeID
	buffer [maxPacketSize]byte
}

// sendPacket passes the answers to handleAnswer until that is done or fails, or deadline has passed.
func (c *conversation) sendPacket(packet []byte, deadline time.Time, handleAnswer func(packetType byte, body []byte) (isDone bool, err error)) error {
	_, err := c.socket.Write(packet)
	_ = c.socket.SetReadDeadline(deadline) // A closed socket fails the read too.
	for isDone := false; err == nil && !isDone; {
		var size int
		if size, err = c.socket.Read(c.buffer[:]); err == nil && size >= headerSize && exchangeID(c.buffer[1:]) == c.id {
			isDone, err = handleAnswer(c.buffer[0], c.buffer[headerSize:size])
		}
	}
	return err
}

type parsedOffer struct {
	Offer
	cookie, hpkeKey []byte
}

// parseOffer returns nil for a malformed offer or an invalid signature.
func parseOffer(input cryptobyte.String) *parsedOffer {
	offer := new(parsedOffer)
	var wait, signature []byte
	if !input.ReadBytes(&offer.cookie, cookieSize) || !input.ReadBytes(&wait, overload.DurationSize) || !input.ReadBytes(&offer.hpkeKey, hpkeKeySize) ||
		!input.CopyBytes(offer.Key[:]) || !input.ReadBytes(&signature, identity.SignatureSize) || !offer.Key.Verify(offerDomain, protocol.NetworkID{}, offer.hpkeKey, signature) {
		return nil
	}
	offer.Credential, offer.ExpectedWait = input, overload.ParseDuration(wait)
	return offer
}

func (e Exchange) sealRequest(id exchangeID, offer *parsedOffer) (packet []byte, sender *hpke.Sender, err error) {
	key, err := getKEM().NewPublicKey(offer.hpkeKey)
	if err != nil {
		return nil, nil, err
	}
	encapsulatedKey, sender, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.AES128GCM(), newHPKEInfo(offer.Key))
	if err != nil {
		return nil, nil, err
	}
	packet = slices.Concat(newPacket(typeRequest, id, 0), offer.cookie, []byte{byte(len(e.Label))}, []byte(e.Label))
	ciphertext, err := sender.Seal(packet, e.Request)
	return slices.Concat(packet, encapsulatedKey, ciphertext), sender, err
}

// partialResponse collects the parts of a response, over all of its transmissions.
type partialResponse struct {
	*conversation
	parts [][]byte
	// hasNewPart and hasEnd describe the answers to the latest transmission of the request.
	hasNewPart, hasEnd bool
}

func (r *partialResponse) addPacket(packetType byte, body []byte) (isComplete bool, err error) {
	switch {
	case packetType == typeDecline:
		return false, ErrDeclined
	case packetType == typeBusy:
		return false, parseBusyPacket(r.id, body)
	case packetType == typeEnd && !r.hasEnd:
		r.hasEnd = true
		return false, r.socket.SetReadDeadline(time.Now().Add(minRetransmitDelay)) // It may have overtaken a part.
	case packetType != typePart || len(body) <= 2:
		return false, nil
	}
	index, count := int(body[0]), int(body[1])
	if r.parts == nil {
		r.parts = make([][]byte, min(count, maxPartCount))
	}
	if index >= count || count != len(r.parts) {
		return false, fmt.Errorf("the server has sent part %d of %d, expected one of %d", index, count, len(r.parts))
	}
	r.hasNewPart = r.hasNewPart || r.parts[index] == nil
	r.parts[index] = bytes.Clone(body[2:])
	return !slices.ContainsFunc(r.parts, func(part []byte) bool { return part == nil }), nil
}
