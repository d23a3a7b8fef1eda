package datagram

import (
	"context"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/crypto/cryptobyte"

	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// keyLifetime is the time for which a server offers one key. It accepts the key for as long again, and then no replay
	// succeeds and no recording can be decrypted.
	keyLifetime = time.Minute
	// maxRequestsPerKey ends that time early, and so bounds the record of the requests, at about 50 MB.
	maxRequestsPerKey = 1 << 20
	// maxCachedResponses are kept for a client that has lost a part. Each is sent maxSendCount times at most, also to a replay.
	maxCachedResponses, maxSendCount = 16 << 10, 6
	// socketBufferSize holds the packets of a pause of the process or of its link. The kernel may allow less.
	socketBufferSize = 4 << 20
)

// Socket is the part of *net.UDPConn that a Server uses.
type Socket interface {
	ReadFromUDPAddrPort([]byte) (int, netip.AddrPort, error)
	WriteToUDPAddrPort([]byte, netip.AddrPort) (int, error)
	SetReadDeadline(time.Time) error
	Close() error
}

// Listen opens the UDP port of a host and port.
func Listen(address string) (Socket, error) {
	opened, err := net.ListenPacket("udp", address)
	if err != nil {
		return nil, err
	}
	socket := opened.(*net.UDPConn)
	_, _ = socket.SetReadBuffer(socketBufferSize), socket.SetWriteBuffer(socketBufferSize) // Smaller ones cost only retransmissions.
	return useDirectWrites(socket)
}

// Server answers exchanges.
type Server struct {
	Key identity.PrivateKey
	// GetCredential returns up to 132 bytes that help a client to trust Key.
	GetCredential func() []byte
	// SelectQueue returns the queue in which a request waits, before any cryptography. A hello has the empty label.
	SelectQueue func(label string) *overload.Queue
	// Answer returns the response. An error declines the request.
	Answer func(ctx context.Context, request []byte) ([]byte, error)
	// MaxPendingCount bounds the requests that wait or are being answered. Further ones are dropped.
	MaxPendingCount int
}

// serverKey is the secrets of one keyLifetime.
type serverKey struct {
	private hpke.PrivateKey
	// signed is its part of an offer.
	signed []byte
	// cookieHash is used only by the goroutine of Serve.
	cookieHash hash.Hash
	// isAnswered has the requests that the server has taken, so that it answers none twice. runningServer.mutex guards it.
	isAnswered map[cookie]bool
}

func (s Server) generateKey() (*serverKey, error) {
	private, err := getKEM().GenerateKey()
	if err != nil {
		return nil, err
	}
	public := private.PublicKey().Bytes()
	return &serverKey{
		private: private, signed: slices.Concat(public, s.Key.Public().Bytes(), s.Key.Sign(offerDomain, protocol.NetworkID{}, public)),
		cookieHash: hmac.New(sha256.New, []byte(rand.Text())), isAnswered: map[cookie]bool{},
	}, nil
}

// computeCookie returns what only the receiver of an offer at client knows.
func (k *serverKey) computeCookie(client netip.AddrPort, id exchangeID, version byte) cookie {
	buffer, _ := client.AppendBinary(append(make([]byte, 0, 2*sha256.Size), id[:]...)) // It never fails.
	k.cookieHash.Reset()
	k.cookieHash.Write(append(buffer, version))
	return cookie(k.cookieHash.Sum(append(buffer[:0], version)))
}

// runningServer is a Server with its socket.
type runningServer struct {
	Server
	socket Socket
	// keys has the current key, and then the previous one.
	keys      []*serverKey
	responses *lru.Cache[cookie, *sealedResponse]
	answers   sync.WaitGroup

	mutex        sync.Mutex
	pendingCount int
}

type sealedResponse struct {
	content   []byte
	sendCount atomic.Int32
}

// Serve closes socket and returns nil when ctx ends.
func (s Server) Serve(ctx context.Context, socket Socket) error {
	running := &runningServer{Server: s, socket: socket}
	running.responses, _ = lru.New[cookie, *sealedResponse](maxCachedResponses) // It fails only for a size below 1.
	defer running.answers.Wait()
	defer socket.Close()
	defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
	for buffer := make([]byte, maxPacketSize); ctx.Err() == nil; {
		key, err := s.generateKey()
		if err != nil {
			return fmt.Errorf("generate a datagram key: %w", err)
		}
		running.keys = append([]*serverKey{key}, running.keys[:min(1, len(running.keys))]...)
		_ = socket.SetReadDeadline(time.Now().Add(keyLifetime)) // A closed socket fails the read too.
		for !errors.Is(err, os.ErrDeadlineExceeded) && ctx.Err() == nil && !running.isKeyUsedUp() {
			var size int
			var client netip.AddrPort
			if size, client, err = socket.ReadFromUDPAddrPort(buffer); err == nil && size >= headerSize { // Any other error concerns one packet.
				running.handlePacket(ctx, client, buffer[:size])
			}
		}
	}
	return nil
}

func (s *runningServer) isKeyUsedUp() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.keys[0].isAnswered) >= maxRequestsPerKey
}

// sendPacket leaves a failure to the client's retransmission.
func (s *runningServer) sendPacket(client netip.AddrPort, packet []byte) {
	_, _ = s.socket.WriteToUDPAddrPort(packet, client)
}

func (s *runningServer) handlePacket(ctx context.Context, client netip.AddrPort, packet []byte) {
	switch id := exchangeID(packet[1:]); packet[0] {
	case typeHello:
		if len(packet) == headerSize {
			return
		}
		offered := s.keys[0].computeCookie(client, id, packet[headerSize])
		offer := overload.AppendDuration(append(newPacket(typeOffer, id, helloSize), offered[:]...), s.SelectQueue("").GetExpectedWait())
		if offer = append(append(offer, s.keys[0].signed...), s.GetCredential()...); len(offer) <= len(packet) {
			s.sendPacket(client, offer)
		}
	case typeRequest:
		received := &request{client: client, id: id}
		if received.parse(slices.Clone(packet)) {
			s.queueRequest(ctx, received)
		}
	}
}

type request struct {
	client                                             netip.AddrPort
	id                                                 exchangeID
	cookie                                             cookie
	label, associatedData, encapsulatedKey, ciphertext []byte
}

func (r *request) parse(packet []byte) bool {
	input := cryptobyte.String(packet[headerSize:])
	if !input.CopyBytes(r.cookie[:]) || !input.ReadUint8LengthPrefixed((*cryptobyte.String)(&r.label)) {
		return false
	}
	r.associatedData = packet[:len(packet)-len(input)]
	isComplete := input.ReadBytes(&r.encapsulatedKey, hpkeKeySize)
	r.ciphertext = input
	return isComplete
}

func (s *runningServer) queueRequest(ctx context.Context, received *request) {
	keyIndex := slices.IndexFunc(s.keys, func(key *serverKey) bool {
		expected := key.computeCookie(received.client, received.id, received.cookie.getClientVersion())
		return hmac.Equal(expected[:], received.cookie[:])
	})
	if keyIndex < 0 { // The server has restarted, or the client's address has changed.
		s.sendPacket(received.client, newPacket(typeDecline, received.id, 0))
		return
	}
	key := s.keys[keyIndex]
	if isNew, isAnswered := s.startRequest(key, received.cookie); isAnswered {
		s.sendResponse(received)
	} else if isNew {
		s.SelectQueue(string(received.label)).RunInTurn(overload.NewSource(received.client.Addr()), func(refusal *overload.BusyError) {
			defer s.endRequest(key, received.cookie)
			switch {
			case refusal != nil:
				s.sendPacket(received.client, newBusyPacket(received.id, received.cookie.getClientVersion(), refusal.RetryDelay))
			case ctx.Err() == nil && s.answerRequest(ctx, key, received) == nil:
				s.sendResponse(received)
			default:
				s.sendPacket(received.client, newPacket(typeDecline, received.id, 0))
			}
		})
	}
}

// startRequest returns neither result for a request that is pending, or past MaxPendingCount.
func (s *runningServer) startRequest(key *serverKey, started cookie) (isNew, isAnswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isAnswered, exists := key.isAnswered[started]; exists || s.pendingCount >= s.MaxPendingCount {
		return false, isAnswered
	}
	key.isAnswered[started], s.pendingCount = false, s.pendingCount+1
	s.answers.Add(1)
	return true, false
}

func (s *runningServer) endRequest(key *serverKey, ended cookie) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key.isAnswered[ended], s.pendingCount = true, s.pendingCount-1
	s.answers.Done()
}

// answerRequest adds the response to the cache.
func (s *runningServer) answerRequest(ctx context.Context, key *serverKey, received *request) error {
	recipient, err := hpke.NewRecipient(received.encapsulatedKey, key.private, hpke.HKDFSHA256(), hpke.AES128GCM(), newHPKEInfo(s.Key.Public()))
	if err != nil {
		return err
	}
	plaintext, err := recipient.Open(received.associatedData, received.ciphertext)
	if err != nil {
		return err
	}
	response, answerErr := s.Answer(ctx, plaintext)
	responseCipher, cipherErr := newResponseCipher(recipient.Export)
	if err := errors.Join(answerErr, cipherErr); err != nil {
		return err
	}
	if size := len(response) + responseCipher.Overhead(); size > maxPartCount*maxPartSize {
		return fmt.Errorf("the response has %d bytes, limit is %d", size, maxPartCount*maxPartSize)
	}
	s.responses.Add(received.cookie, &sealedResponse{content: responseCipher.Seal(nil, nil, response, nil)})
	return nil
}

// sendResponse starts with another part each time, because a full link drops the last packets of a burst.
func (s *runningServer) sendResponse(received *request) {
	response, isCached := s.responses.Peek(received.cookie)
	if !isCached || response.sendCount.Add(1) > maxSendCount { // The client then starts a new exchange.
		s.sendPacket(received.client, newBusyPacket(received.id, received.cookie.getClientVersion(), minRetransmitDelay))
		return
	}
	parts, header := slices.Collect(slices.Chunk(response.content, maxPartSize)), newPacket(typePart, received.id, maxPacketSize-headerSize)
	for offset := range parts {
		index := (int(response.sendCount.Load()) + offset) % len(parts)
		s.sendPacket(received.client, append(append(header, byte(index), byte(len(parts))), parts[index]...))
	}
	if response.sendCount.Load() >= markedCopyNumber { // The client can then tell lost parts from a wait in the queue.
		s.sendPacket(received.client, newPacket(typeEnd, received.id, 0))
	}
}
