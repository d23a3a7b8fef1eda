package ticket

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// MinLifetime lets a ticket reach a relay whose clock is a round ahead.
	MinLifetime = 5 * time.Second

	hashSize = 16
	// maxStageCount holds the limited stages, the unlimited one and the long one.
	maxStageCount = len(batchLimits) + 2
)

// Terms describe a chain of tickets.
type Terms struct {
	Slot       protocol.Slot
	Subscriber identity.PublicKey
	// Relay holds the slot's position.
	Relay protocol.RelayID
	// RevocationTag is the result of revocation.Tagger.ComputeTag. 0 selects a pseudorandom one, for a holder without an account.
	RevocationTag uint64
	// Limits are those of the first stages, from ListBatchLimits. With IsUnlimited a stage without a limit follows them.
	Limits      []uint32
	IsUnlimited bool
	// Expiry applies to all of those. A later LongExpiry adds a last stage, which is best effort.
	Expiry, LongExpiry protocol.Timestamp
	IsBestEffort       bool
}

// NewTerms returns the terms with which every subscription starts: all limited stages, and the unlimited one.
func NewTerms(slot protocol.Slot, subscriber identity.PublicKey, relay protocol.RelayID, expiry protocol.Timestamp) Terms {
	limits, _ := ListBatchLimits(math.MaxUint32)
	return Terms{Slot: slot, Subscriber: subscriber, Relay: relay, Limits: limits, IsUnlimited: true, Expiry: expiry}
}

// ListStages returns the terms of each ticket of the chain, in order.
func (t Terms) ListStages() []*apiv1.TicketStage {
	stages := make([]*apiv1.TicketStage, 0, maxStageCount)
	for _, limit := range t.Limits {
		stages = append(stages, &apiv1.TicketStage{BatchLimit: limit, ExpiresAtMs: int64(t.Expiry), BestEffort: t.IsBestEffort})
	}
	if t.IsUnlimited {
		stages = append(stages, &apiv1.TicketStage{ExpiresAtMs: int64(t.Expiry), BestEffort: t.IsBestEffort})
	}
	if t.LongExpiry > t.Expiry {
		stages = append(stages, &apiv1.TicketStage{ExpiresAtMs: int64(t.LongExpiry), BestEffort: true})
	}
	return stages
}

// stageTerms is implemented by Ticket and TicketStage.
type stageTerms interface {
	GetBatchLimit() uint32
	GetExpiresAtMs() int64
	GetBestEffort() bool
}

// hashStage returns the first 16 bytes of the SHA-256 of limit (4) | expiry (8) | best effort (1) | nextHash (16), with
// big-endian integers.
func hashStage(stage stageTerms, nextHash []byte) []byte {
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(make([]byte, 0, 32), stage.GetBatchLimit()), uint64(stage.GetExpiresAtMs()))
	var isBestEffort byte
	if stage.GetBestEffort() {
		isBestEffort = 1
	}
	digest := sha256.Sum256(append(append(encoded, isBestEffort), nextHash...))
	return digest[:hashSize]
}

// The signed payload is scope (32) | slot (8) | relay ID (4) | revocation tag (8) | the first stage's hash (16) | subscriber
// key (32), with big-endian integers.
func (s Stream) encodeChain(ticket *apiv1.Ticket) []byte {
	hash := hashStage(ticket, ticket.GetNextHash())
	for _, stage := range slices.Backward(ticket.GetEarlierStages()) {
		hash = hashStage(stage, hash)
	}
	payload := binary.BigEndian.AppendUint64(append(make([]byte, 0, 100), s.Scope[:]...), ticket.GetSlot())
	payload = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(payload, ticket.GetRelayId()), ticket.GetRevocationTag())
	return append(append(payload, hash...), ticket.GetSubscriberKey()...)
}

// deriveSecret returns the secret whose hash ends a chain. The terms are guessable, so only that keeps a relay from
// recomputing the hidden stages. Each renewal has another, or an unchanged hash would show the relay a hidden long stage.
func (s Stream) deriveSecret(serviceKey identity.PrivateKey, subscriberKey []byte, slot protocol.Slot, expiry protocol.Timestamp) []byte {
	seed := serviceKey.Seed()
	input := append(append(append(append(make([]byte, 0, 160), seed[:]...), "streamjury/v3/ticket-chain"...), s.Scope[:]...), subscriberKey...)
	digest := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, uint64(slot)), uint64(expiry)))
	return digest[:hashSize]
}

// hashSecret has a shorter input than hashStage, so no stage is a secret.
func hashSecret(secret []byte) []byte {
	digest := sha256.Sum256(secret)
	return digest[:hashSize]
}

// NewReportRight returns the right that goes with ticket. long is the next stage, or nil if ticket is the last.
func (s Stream) NewReportRight(serviceKey identity.PrivateKey, ticket, long *apiv1.Ticket) *apiv1.ReportRight {
	secret := s.deriveSecret(serviceKey, ticket.GetSubscriberKey(), protocol.Slot(ticket.GetSlot()), protocol.Timestamp(ticket.GetExpiresAtMs()))
	return &apiv1.ReportRight{Secret: secret, LongExpiresAtMs: long.GetExpiresAtMs()}
}

// isReportRight takes an authenticated ticket. The long stage is best effort, so a right expires with the stage before it.
func isReportRight(right *apiv1.ReportRight, ticket *apiv1.Ticket) bool {
	hash := hashSecret(right.GetSecret())
	if right.GetLongExpiresAtMs() != 0 {
		hash = hashStage(&apiv1.TicketStage{ExpiresAtMs: right.GetLongExpiresAtMs(), BestEffort: true}, hash)
	}
	return len(right.GetSecret()) == hashSize && !ticket.GetBestEffort() && bytes.Equal(hash, ticket.GetNextHash())
}

// IssueChain returns a ticket for each stage of terms, in the order in which the holder shows them. terms must have a
// stage. The tickets share memory.
func (s Stream) IssueChain(serviceKey identity.PrivateKey, terms Terms) []*apiv1.Ticket {
	stages := terms.ListStages()
	if terms.RevocationTag == 0 { // It is the same in each chain of one key, as an account's is.
		terms.RevocationTag = binary.BigEndian.Uint64(s.deriveSecret(serviceKey, terms.Subscriber[:], 0, 0))
	}
	nextHash := hashSecret(s.deriveSecret(serviceKey, terms.Subscriber[:], terms.Slot, terms.Expiry))
	tickets, subscriberKey := make([]*apiv1.Ticket, len(stages)), terms.Subscriber.Bytes()
	for index, stage := range slices.Backward(stages) {
		tickets[index] = &apiv1.Ticket{
			StreamId: uint32(s.ID), Slot: uint64(terms.Slot), SubscriberKey: subscriberKey, RelayId: uint32(terms.Relay), RevocationTag: terms.RevocationTag,
			BatchLimit: stage.BatchLimit, ExpiresAtMs: stage.ExpiresAtMs, BestEffort: stage.BestEffort, EarlierStages: stages[:index:index], NextHash: nextHash,
		}
		nextHash = hashStage(stage, nextHash)
	}
	signature := serviceKey.Sign(ticketDomain, s.Network, s.encodeChain(tickets[0]))
	for _, ticket := range tickets {
		ticket.Signature = signature
	}
	return tickets
}

// Issue returns an unlimited ticket that is a whole chain. A relay can tell it from a subscriber's.
func (s Stream) Issue(serviceKey identity.PrivateKey, slot protocol.Slot, subscriber identity.PublicKey, expiry protocol.Timestamp) *apiv1.Ticket {
	return s.IssueChain(serviceKey, Terms{Slot: slot, Subscriber: subscriber, IsUnlimited: true, Expiry: expiry})[0]
}
