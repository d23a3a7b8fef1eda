package datagram_test

import (
	"bytes"
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/datagram"
	"github.com/streamjury/streamjury/internal/platform/datagram/datagramtest"
	"github.com/streamjury/streamjury/internal/platform/overload"
)

const (
	typeHello, typeOffer, typeRequest, typePart, typeBusy, typeDecline, typeEnd = 0xf1, 0xf2, 0xf3, 0xf4, 0xf5, 0xf6, 0xf7

	token = "a secret token"
)

// fixture has a server that repeats its request, and records all packets.
type fixture struct {
	*datagramtest.Network
	answerCount atomic.Int32
	mutex       sync.Mutex
	packets     []datagramtest.Packet
}

// startFixture takes a filter that may change a packet, and returns false to drop it. Each packet takes 10 ms.
func startFixture(t *testing.T, repeatCount int, filter func(*datagramtest.Packet) bool) *fixture {
	f := new(fixture)
	f.Network = datagramtest.Start(t, overload.QueueLimits{MaxLength: 100, MaxWait: datagram.MaxWait}, func(request []byte) ([]byte, error) {
		f.answerCount.Add(1)
		return bytes.Repeat(request, repeatCount), nil
	}, func(packet *datagramtest.Packet) (time.Duration, bool) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.packets = append(f.packets, *packet)
		return 10 * time.Millisecond, filter == nil || filter(packet)
	})
	return f
}

func (f *fixture) runExchange(t *testing.T) ([]byte, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	return datagram.Exchange{Label: "label", Request: []byte(token), AcceptOffer: func(offer datagram.Offer) error {
		if offer.Key != f.Key.Public() || string(offer.Credential) != "credential" {
			return errors.New("untrusted")
		}
		return nil
	}}.Run(ctx, f.Dial())
}

func (f *fixture) listPackets(packetType byte) (packets []datagramtest.Packet) {
	time.Sleep(time.Second)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, packet := range f.packets {
		if len(packet.Content) > 0 && packet.Content[0] == packetType {
			packets = append(packets, packet)
		}
	}
	return packets
}

func TestExchangeIsEncryptedAndTakesTwoRoundTrips(t *testing.T) {
	for repeatCount, expectedPartCount := range map[int]int{0: 1, 1: 1, 100: 2, 1356: 16} {
		synctest.Test(t, func(t *testing.T) {
			f, startedAt := startFixture(t, repeatCount, nil), time.Now()
			response, err := f.runExchange(t)
			require.NoError(t, err)
			require.Equal(t, string(bytes.Repeat([]byte(token), repeatCount)), string(response))
			require.Equal(t, 40*time.Millisecond, time.Since(startedAt))
			require.Len(t, f.listPackets(typePart), expectedPartCount)
			require.Len(t, f.packets, 3+expectedPartCount)
			for _, packet := range f.packets {
				require.NotContains(t, string(packet.Content), token)
				require.LessOrEqual(t, len(packet.Content), 1200)
			}
		})
	}
}

func TestOversizedResponseIsDeclined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := startFixture(t, 1357, nil).runExchange(t)
		require.ErrorIs(t, err, datagram.ErrDeclined)
	})
}

func TestPartsOfSeveralTransmissionsMakeOneResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isLinkFull := false
		f := startFixture(t, 300, func(packet *datagramtest.Packet) bool { // Only the first part after each request passes.
			wasFull := isLinkFull
			isLinkFull = packet.Content[0] == typePart
			return !wasFull || !isLinkFull
		})
		response, err := f.runExchange(t)
		require.NoError(t, err)
		require.Len(t, response, 300*len(token))
		require.Len(t, f.listPackets(typeRequest), 4)
		require.EqualValues(t, 1, f.answerCount.Load())
	})
}

func TestLostRequestIsRepeatedSoonAfterTheExpectedWait(t *testing.T) {
	for maxWait, expected := range map[time.Duration]time.Duration{20 * time.Second: 11080 * time.Millisecond, 2 * time.Second: 3080 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			f := startFixture(t, 1, func(packet *datagramtest.Packet) bool {
				if packet.Content[0] == typeOffer {
					overload.AppendDuration(packet.Content[:25], 10*time.Second)
				}
				return packet.Content[0] != typeRequest || time.Since(startedAt) > time.Second
			})
			_, err := datagram.Exchange{MaxWait: maxWait, AcceptOffer: func(datagram.Offer) error { return nil }}.Run(t.Context(), f.Dial())
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(startedAt))
		})
	}
}

func TestReplayGetsNoNewAnswerAndFewPackets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1, nil)
		_, err := f.runExchange(t)
		require.NoError(t, err)
		replay := f.listPackets(typeRequest)[0]
		forged := replay
		forged.Client = netip.MustParseAddrPort("192.0.2.1:1")
		f.SendPacket(forged)
		require.Len(t, f.listPackets(typeDecline), 1, "another address")
		for range 100 {
			f.SendPacket(replay)
			time.Sleep(time.Second)
		}
		require.Len(t, f.listPackets(typePart), 6)
		require.Len(t, f.listPackets(typeDecline), 1, "the previous key is accepted")
		time.Sleep(20 * time.Second)
		f.SendPacket(replay)
		require.Len(t, f.listPackets(typeDecline), 2, "the key has expired")
		require.EqualValues(t, 1, f.answerCount.Load())
	})
}

func TestDamagedRefusalStatesNoLongerDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t, 1, func(packet *datagramtest.Packet) bool { // The server refuses for 1 s once it has sent each copy.
			if packet.Content[0] == typeBusy {
				packet.Content[9] ^= 0x80
			}
			return packet.Content[0] != typePart && packet.Content[0] != typeEnd
		})
		_, err := f.runExchange(t)
		require.NotEmpty(t, f.listPackets(typeBusy))
		require.Error(t, err)
		require.Nil(t, overload.FindRefusal(err))
	})
}

// A client without a version accepts only a refusal of 11 bytes, and a server without versions sends only that.
func TestRefusalHasAChecksumFromVersionOneOn(t *testing.T) {
	for version, expectedSize := range []int{11, 15} {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, 1, func(packet *datagramtest.Packet) bool {
				if packet.Content[0] == typeHello {
					packet.Content[9] = byte(version)
				}
				return packet.Content[0] != typePart && packet.Content[0] != typeEnd
			})
			_, err := f.runExchange(t)
			require.Equal(t, &overload.BusyError{RetryDelay: time.Second}, err)
			require.Len(t, f.listPackets(typeBusy)[0].Content, expectedSize)
		})
	}
}

func TestNoAlteredByteGivesAWrongResponse(t *testing.T) {
	for packetType, size := range map[byte]int{typeOffer: 198, typeRequest: 126, typePart: 53} {
		for offset := range size {
			synctest.Test(t, func(t *testing.T) {
				f := startFixture(t, 1, func(packet *datagramtest.Packet) bool {
					if packet.Content[0] == packetType {
						assert.Len(t, packet.Content, size)
						packet.Content[offset] ^= 0x40
					}
					return true
				})
				response, err := f.runExchange(t)
				if isExpectedWait := packetType == typeOffer && (offset == 25 || offset == 26); isExpectedWait {
					require.Equal(t, token, string(response))
					return
				}
				require.Error(t, err, "type %x, offset %d", packetType, offset)
				require.Equal(t, packetType == typePart, f.answerCount.Load() > 0, "type %x, offset %d", packetType, offset)
				if packetType == typeOffer && offset > 26 {
					require.Empty(t, f.listPackets(typeRequest), "offset %d", offset)
				}
			})
		}
	}
}

func TestFullQueueGivesARetryDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := datagramtest.Start(t, overload.QueueLimits{}, func(request []byte) ([]byte, error) { return request, nil },
			func(*datagramtest.Packet) (time.Duration, bool) { return 0, true })
		var err error
		for attempt := 0; err == nil && attempt < 100; attempt++ { // The gate starts a round's callers without its queue.
			_, err = datagram.Exchange{AcceptOffer: func(datagram.Offer) error { return nil }}.Run(t.Context(), network.Dial())
		}
		require.Equal(t, &overload.BusyError{RetryDelay: time.Second}, overload.FindRefusal(err))
	})
}

// Without a cookie a packet draws one answer at most, which is no larger, and to which a server does not respond.
func FuzzServer(f *testing.F) {
	for packetType := byte(typeHello); packetType <= typeDecline; packetType++ {
		for _, size := range []int{0, 8, 26, 196, 197, 1199} {
			f.Add(append([]byte{packetType}, make([]byte, size)...))
		}
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		synctest.Test(t, func(t *testing.T) {
			f := startFixture(t, 1, nil)
			f.SendPacket(datagramtest.Packet{IsInbound: true, Content: content})
			if f.listPackets(0); len(f.packets) > 1 {
				answer := f.packets[1]
				require.LessOrEqual(t, len(answer.Content), len(content))
				answer.IsInbound = true
				f.SendPacket(answer)
				f.listPackets(0)
				require.Len(t, f.packets, 3)
			}
			require.Zero(t, f.answerCount.Load())
		})
	})
}

// A packet with the exchange's ID replaces the offer or the response.
func FuzzClient(f *testing.F) {
	f.Add(true, byte(typeOffer), make([]byte, 179))
	f.Add(false, byte(typeBusy), []byte{1})
	for _, body := range []string{"\x00\x00x", "\x00\x01x", "\x01\x01x", "\x10\xffx", "\x00\x02x"} {
		f.Add(false, byte(typePart), []byte(body))
	}
	f.Fuzz(func(t *testing.T, replacesOffer bool, packetType byte, body []byte) {
		synctest.Test(t, func(t *testing.T) {
			_, err := startFixture(t, 1, func(packet *datagramtest.Packet) bool {
				if !packet.IsInbound && replacesOffer == (packet.Content[0] == typeOffer) {
					packet.Content = append(append([]byte{packetType}, packet.Content[1:9]...), body...)
				}
				return true
			}).runExchange(t)
			require.Error(t, err)
		})
	})
}
