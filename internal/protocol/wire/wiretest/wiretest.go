// Package wiretest builds valid signed frames for tests.
package wiretest

import (
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Stream holds what signs and encrypts one stream's frames. Only Key is required.
type Stream struct {
	Key        identity.PrivateKey
	Network    protocol.NetworkID
	Scope      protocol.StreamScope
	ID         protocol.StreamID
	KeyID      payloadkey.ID
	PayloadKey payloadkey.Key
}

// NewVerifier returns a verifier of the stream's frames.
func (s Stream) NewVerifier() *wire.Verifier {
	return wire.NewVerifier(s.Network, s.Scope, s.ID, s.Key.Public())
}

// StartFirstRun starts the run of wire.MinGeneration, which has no predecessor.
func (s Stream) StartFirstRun() *Run {
	return s.StartRun(wire.Run{Generation: wire.MinGeneration, ID: 1}, 0, false)
}

// StartRun starts a run whose first message follows previous.
func (s Stream) StartRun(run wire.Run, previous protocol.Sequence, isPreviousUncertain bool) *Run {
	var uncertainBefore wire.Generation
	if isPreviousUncertain {
		uncertainBefore = run.Generation
	}
	return &Run{stream: s, Signer: wire.NewSigner(wire.SignerConfig{
		Key: s.Key, Network: s.Network, Scope: s.Scope, Stream: s.ID, Run: run, Previous: previous, UncertainBefore: uncertainBefore,
	})}
}

// Run signs the consecutive frames of one run.
type Run struct {
	*wire.Signer
	// RetainedAfter applies to the next batches.
	RetainedAfter protocol.Sequence
	stream        Stream
}

// StartNextRun starts the next generation at this run's head, as after a clean end or, if hasCrashed, a crash.
func (r *Run) StartNextRun(hasCrashed bool) *Run {
	next := r.GetNextHeader()
	return r.stream.StartRun(wire.Run{Generation: next.GetRun().Generation + 1, ID: next.RunID + 1}, next.Previous, hasCrashed)
}

// SignPayloads returns the run's next batch, with one message without a subject for each payload.
func (r *Run) SignPayloads(publishTime time.Time, payloads ...string) wire.Frame {
	messages := make([]wire.Message, len(payloads))
	for index, payload := range payloads {
		messages[index].Payload = []byte(payload)
	}
	return r.SignMessages(publishTime, messages...)
}

// SignMessages returns the run's next batch. It ignores the messages' sequence numbers.
func (r *Run) SignMessages(publishTime time.Time, messages ...wire.Message) wire.Frame {
	builder := wire.BatchBuilder{RetainedAfter: r.RetainedAfter}
	for _, message := range messages {
		builder.AddMessage(message)
	}
	return r.SignBatch(&builder, publishTime, r.stream.KeyID, r.stream.PayloadKey)
}

// DecryptBatch returns the messages of frame, which it leaves unchanged.
func DecryptBatch(frame wire.Frame, key payloadkey.Key) (messages []wire.Message, err error) {
	unread, err := new(wire.Decrypter).DecryptBatch(slices.Clone(frame), key)
	for message, exists := unread.TakeMessage(); exists; message, exists = unread.TakeMessage() {
		messages = append(messages, message)
	}
	return messages, err
}
