package gateway

import (
	"encoding/json"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

type eventKind string

const (
	eventMessage eventKind = "message"
	eventGap     eventKind = "gap"
	// eventSubscribed precedes every message that is published later.
	eventSubscribed eventKind = "subscribed"
	// eventError reports a subscription that has failed or ended. The watch retries it while its stream is listed.
	eventError eventKind = "error"
)

// event is what a watch reports about one stream.
type event struct {
	kind       eventKind
	streamName string
	// previous is the stream's cursor before this event.
	previous subscriber.Sequence
	message  subscriber.Message
	gap      *subscriber.GapError
	err      error
}

// getCursor returns the sequence number after which a later watch continues. A gap does not advance it, because the range of an
// uncertain one can include messages that are still to come.
func (e *event) getCursor() subscriber.Sequence {
	if e.kind == eventMessage {
		return e.message.Sequence
	}
	return max(e.previous, cursorAtOldest)
}

// document is the JSON form of an event, and of the result of publishing. Sequence numbers are strings, because they exceed 2^53.
type document struct {
	Stream        string               `json:"stream,omitempty"`
	Sequence      subscriber.Sequence  `json:"sequence,omitzero,string"`
	PublishedAt   time.Time            `json:"published_at,omitzero"`
	Subject       string               `json:"subject,omitempty"`
	Payload       *string              `json:"payload,omitempty"`
	PayloadBase64 []byte               `json:"payload_base64,omitempty"`
	After         *subscriber.Sequence `json:"after,omitempty,string"`
	Through       subscriber.Sequence  `json:"through,omitzero,string"`
	IsUncertain   *bool                `json:"is_uncertain,omitempty"`
	Error         string               `json:"error,omitempty"`
	// NATSSubject and JetStreamSequence identify a message that was not published.
	NATSSubject       string `json:"nats_subject,omitempty"`
	JetStreamSequence uint64 `json:"jetstream_sequence,omitempty,string"`
}

// newResult describes an attempt to publish. IsUncertain tells whether subscribers may receive a message that failed.
func newResult(streamName string, sequence publisher.Sequence, err error) document {
	if err != nil {
		return document{Stream: streamName, Error: err.Error(), IsUncertain: new(errors.Is(err, publisher.ErrUnconfirmed))}
	}
	return document{Stream: streamName, Sequence: sequence}
}

func (d document) encodeJSON() []byte {
	encoded, _ := json.Marshal(d) // Only a year above 9999 could fail, and subscriptions refuse frames from the future.
	return encoded
}

func (e *event) encodeJSON() []byte {
	result := document{Stream: e.streamName}
	switch e.kind {
	case eventMessage:
		result.Sequence, result.PublishedAt, result.Subject = e.message.Sequence, e.message.PublishedAt.UTC(), e.message.Subject
		if utf8.Valid(e.message.Payload) {
			result.Payload = new(string(e.message.Payload))
		} else {
			result.PayloadBase64 = e.message.Payload
		}
	case eventGap:
		result.After, result.Through, result.IsUncertain = &e.gap.After, e.gap.Through, &e.gap.IsUncertain
	case eventError:
		result.Error = e.err.Error()
	}
	return result.encodeJSON()
}
