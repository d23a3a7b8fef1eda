// Package ticket signs and verifies tickets, what their holders sign (possession proofs, receipts and releases), and
// the endorsement of the key that issues them. It imports no network, disk or clock.
package ticket

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// WireVersion is the version of the data path that tickets admit to.
const WireVersion = 3

const (
	ticketDomain  identity.Domain = "ticket.3"
	proofDomain   identity.Domain = "ticket-proof"
	releaseDomain identity.Domain = "ticket-release"
)

var (
	// ErrInvalid reports a malformed or forged ticket, proof, receipt, release or endorsement.
	ErrInvalid = errors.New("invalid ticket")
	// ErrExpired reports a genuine ticket past its expiry.
	ErrExpired = errors.New("ticket expired")
)

// Stream signs and verifies the tickets and receipts of one stream.
type Stream struct {
	Network protocol.NetworkID
	ID      protocol.StreamID
	Scope   protocol.StreamScope
	// ServiceKeys are the keys whose tickets verify.
	ServiceKeys []identity.PublicKey
}

// NewStream returns the Stream of route, which accepts the tickets of the route's current service key.
func NewStream(network protocol.NetworkID, route *apiv1.StreamRoute) Stream {
	stream := Stream{Network: network, ID: protocol.StreamID(route.GetStreamId()), Scope: protocol.GetStreamScope(network, route)}
	if serviceKey, err := identity.NewPublicKey(route.GetServiceKey()); err == nil {
		stream.ServiceKeys = []identity.PublicKey{serviceKey}
	}
	return stream
}

// The signed payload is scope (32) | slot (8) | expiry (8) | subscriber key (32), with big-endian integers.
func (s Stream) encodeTicket(ticket *apiv1.Ticket) []byte {
	payload := append(make([]byte, 0, 160), s.Scope[:]...)
	payload = binary.BigEndian.AppendUint64(payload, ticket.GetSlot())
	payload = binary.BigEndian.AppendUint64(payload, uint64(ticket.GetExpiresAtMs()))
	return append(payload, ticket.GetSubscriberKey()...)
}

func (s Stream) isSignedByIssuer(domain identity.Domain, payload, signature []byte) bool {
	return slices.ContainsFunc(s.ServiceKeys, func(key identity.PublicKey) bool { return key.Verify(domain, s.Network, payload, signature) })
}

// Authenticate checks the ticket's signature but not its expiry, and returns its subscriber key.
func (s Stream) Authenticate(ticket *apiv1.Ticket) (identity.PublicKey, error) {
	subscriber, err := identity.NewPublicKey(ticket.GetSubscriberKey())
	if err != nil {
		return identity.PublicKey{}, fmt.Errorf("%w: subscriber_key: %w", ErrInvalid, err)
	}
	if len(ticket.GetEarlierStages()) >= maxStageCount || len(ticket.GetNextHash()) != hashSize {
		return identity.PublicKey{}, fmt.Errorf("%w: %d earlier_stages and a next_hash of %d bytes, expected fewer than %d and %d bytes",
			ErrInvalid, len(ticket.GetEarlierStages()), len(ticket.GetNextHash()), maxStageCount, hashSize)
	}
	if ticket.GetStreamId() != uint32(s.ID) || !s.isSignedByIssuer(ticketDomain, s.encodeChain(ticket), ticket.GetSignature()) {
		return identity.PublicKey{}, fmt.Errorf("%w: not signed for stream %d by service key %s", ErrInvalid, s.ID, s.ServiceKeys)
	}
	return subscriber, nil
}

// Verify checks the ticket's signature and expiry, and returns its subscriber key.
func (s Stream) Verify(ticket *apiv1.Ticket, now protocol.Timestamp) (identity.PublicKey, error) {
	subscriber, err := s.Authenticate(ticket)
	if err != nil {
		return subscriber, err
	}
	return subscriber, checkExpiry(ticket.GetExpiresAtMs(), now)
}

func checkExpiry(expiresAtMs int64, now protocol.Timestamp) error {
	if expiry := protocol.Timestamp(expiresAtMs); expiry <= now {
		return fmt.Errorf("%w: %s ago", ErrExpired, now.Sub(expiry))
	}
	return nil
}

// SignProof proves possession of subscriberKey on the connection to relayKey that binding identifies.
func SignProof(subscriberKey identity.PrivateKey, network protocol.NetworkID, relayKey identity.PublicKey, binding []byte) []byte {
	return subscriberKey.Sign(proofDomain, network, append(relayKey.Bytes(), binding...))
}

// VerifyProof checks the result of SignProof.
func VerifyProof(proof []byte, subscriber identity.PublicKey, network protocol.NetworkID, relayKey identity.PublicKey, binding []byte) error {
	if !subscriber.Verify(proofDomain, network, append(relayKey.Bytes(), binding...), proof) {
		return fmt.Errorf("%w: proof is not by subscriber key %s for this connection", ErrInvalid, subscriber)
	}
	return nil
}

// SignRelease authorizes the issuer to stop counting ticket in the audience.
func SignRelease(subscriberKey identity.PrivateKey, network protocol.NetworkID, ticket *apiv1.Ticket) []byte {
	return subscriberKey.Sign(releaseDomain, network, ticket.GetSignature())
}

// VerifyRelease checks the result of SignRelease.
func VerifyRelease(signature []byte, subscriber identity.PublicKey, network protocol.NetworkID, ticket *apiv1.Ticket) error {
	if !subscriber.Verify(releaseDomain, network, ticket.GetSignature(), signature) {
		return fmt.Errorf("%w: release is not by subscriber key %s", ErrInvalid, subscriber)
	}
	return nil
}
