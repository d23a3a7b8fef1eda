package gateway

import (
	"encoding/json"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/subscriber"
)

// document is the JSON form of an event, and of the result of publishing. Sequence numbers are strings, because they exceed 2^53.
type document struct {
	Stream        string               `json:"stream,omitempty"`
	Sequence      subscriber.Sequence  `json:"sequence,omitzero,string"`
	PublishedAt   time.Time            `json:"published_at,omitzero"`
	Subject       string               `json:"subject,omitempty"`
	Payload       *string              `json:"payload,omitempty"`
	PayloadBase64 []byte               `json:"payload_base64,omitempty"`
	IsLastValue   bool                 `json:"is_last_value,omitempty"`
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

func encodeEvent(e *subscriber.Event) []byte {
	result := document{Stream: e.StreamName}
	switch e.Kind {
	case subscriber.EventMessage:
		result.Sequence, result.PublishedAt, result.Subject, result.IsLastValue = e.Sequence, e.PublishedAt.UTC(), e.Subject, e.IsLastValue
		if utf8.Valid(e.Payload) {
			result.Payload = new(string(e.Payload))
		} else {
			result.PayloadBase64 = e.Payload
		}
	case subscriber.EventGap:
		result.After, result.Through, result.IsUncertain = &e.Gap.After, e.Gap.Through, &e.Gap.IsUncertain
	case subscriber.EventError:
		result.Error = e.Err.Error()
	}
	return result.encodeJSON()
}
