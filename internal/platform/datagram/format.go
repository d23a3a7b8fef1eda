// Package datagram carries one small request and its response over UDP, encrypted to a server that an Ed25519 key
// identifies. It takes two round trips, and a server keeps no connection. See docs/admission.md for the model.
//
//	client                                    server
//	hello   version, padding              ->
//	                                      <-  offer    cookie, expected wait, signed HPKE key, credential
//	request cookie, label, HPKE message   ->
//	                                      <-  part...  pieces of the response; or busy, or decline
package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"time"

	"github.com/streamjury/streamjury/internal/platform/overload"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// Every packet starts with its type (1) | the exchange's random ID (8). Integers are big-endian.
const (
	// typeHello has the client's version (1), and is padded to helloSize, which no offer exceeds, so a forged source address amplifies nothing.
	typeHello = 0xf1
	// typeOffer has cookie (16) | expected wait (2) | HPKE key (65) | server key (32) | its signature of the HPKE key (64) | credential.
	typeOffer = 0xf2
	// typeRequest has cookie (16) | label length (1) | label | encapsulated key (65) | ciphertext. All before the key is associated data.
	typeRequest = 0xf3
	// typePart has index (1) | count (1) | a piece of nonce (12) and ciphertext.
	typePart = 0xf4
	// typeBusy has the retry delay (2) and, for a client from version 1 on, the CRC-32 of all before (4).
	typeBusy = 0xf5
	// typeDecline has nothing. The client then uses another transport.
	typeDecline = 0xf6
	// typeEnd has nothing, and follows the parts from copy markedCopyNumber of a response on.
	typeEnd = 0xf7
)

const (
	idSize, cookieSize, hpkeKeySize = 8, 16, 65

	headerSize = 1 + idSize
	helloSize  = 320
	// maxPacketSize passes every path that QUIC does.
	maxPacketSize = 1200
	maxPartSize   = maxPacketSize - headerSize - 2
	maxPartCount  = 16
	maxLabelSize  = 32
	aeadTagSize   = 16
	// MaxRequestSize bounds the request of an exchange.
	MaxRequestSize = maxPacketSize - headerSize - cookieSize - 1 - maxLabelSize - hpkeKeySize - aeadTagSize

	// clientVersion returns to the server as the first byte of the cookie.
	clientVersion = 1
	// markedCopyNumber is high enough that random loss seldom leaves a response incomplete.
	markedCopyNumber = 3

	// MaxWait bounds the expected wait in a server's queue, and so the failover from a host that stops meanwhile.
	MaxWait = 20 * time.Second

	// offerDomain also names the HPKE suite: DHKEM(P-256), HKDF-SHA256 and AES-128-GCM.
	offerDomain identity.Domain = "datagram-offer.1"
)

// ErrDeclined reports that the server does not answer this request by datagram.
var ErrDeclined = errors.New("the server has declined the datagram")

// ErrUndeliverable reports that the server has answered, and that a further copy has supplied none of the missing parts.
var ErrUndeliverable = errors.New("the path drops the server's large datagrams")

type (
	exchangeID [idSize]byte
	cookie     [cookieSize]byte
)

// getKEM returns P-256, which Go computes in half of the time of X25519.
func getKEM() hpke.KEM { return hpke.DHKEM(ecdh.P256()) }

func newHPKEInfo(serverKey identity.PublicKey) []byte {
	return append([]byte("streamjury/v1/datagram"), serverKey[:]...)
}

func newPacket(packetType byte, id exchangeID, bodySize int) []byte {
	return append(append(make([]byte, 0, headerSize+bodySize), packetType), id[:]...)
}

func (c cookie) getClientVersion() byte { return c[0] }

func newBusyPacket(id exchangeID, version byte, delay time.Duration) []byte {
	packet := overload.AppendDuration(newPacket(typeBusy, id, overload.DurationSize+crc32.Size), delay)
	if version == 0 {
		return packet
	}
	return binary.BigEndian.AppendUint32(packet, crc32.ChecksumIEEE(packet))
}

// parseBusyPacket returns nil for a damaged body. A server that knows no versions sends no checksum.
func parseBusyPacket(id exchangeID, body []byte) error {
	if len(body) < overload.DurationSize {
		return nil
	}
	delay := overload.ParseDuration(body)
	if len(body) > overload.DurationSize && !bytes.Equal(body, newBusyPacket(id, clientVersion, delay)[headerSize:]) {
		return nil
	}
	return &overload.BusyError{RetryDelay: delay}
}

// newResponseCipher takes the Export method of either side's HPKE context.
func newResponseCipher(export func(context string, length int) ([]byte, error)) (cipher.AEAD, error) {
	key, err := export("response", 16)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
