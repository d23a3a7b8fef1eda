package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"unicode/utf8"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/publisher"
)

// maxJSONLineSize holds the largest message with every byte escaped as \u0000.
const maxJSONLineSize = 128 << 10

const byteOrderMark = "\uFEFF"

// inputMessage is valid until the next line is read.
type inputMessage struct {
	streamName, subject string
	payload             []byte
	isRetained          bool
}

func (c *publishCommand) getMaxLineSize(isJSON bool) int {
	if isJSON {
		return maxJSONLineSize
	}
	size := publisher.MaxPayloadSize
	if c.WithSubjects {
		size += wire.MaxSubjectSize + len(" ")
	}
	if isWatchlist(c.Streams) {
		size += protocol.MaxNameSize + len("\t")
	}
	return size
}

// cutField splits line at its first space or tab.
func cutField(line []byte) (field string, rest []byte) {
	if index := bytes.IndexAny(line, " \t"); index >= 0 {
		return string(line[:index]), line[index+1:]
	}
	return string(line), nil
}

// parseTextLine returns nil for a blank line of a watchlist, which names no stream.
func (c *publishCommand) parseTextLine(line []byte) (*inputMessage, error) {
	message := &inputMessage{streamName: c.Streams[0], subject: c.Subject, payload: line, isRetained: c.Retain}
	if isWatchlist(c.Streams) {
		if line = bytes.TrimPrefix(line, []byte(byteOrderMark)); len(bytes.TrimSpace(line)) == 0 {
			return nil, nil
		}
		message.streamName, message.payload = cutField(line)
		// A name with a space needs the tab.
		if name, payload, hasTab := bytes.Cut(line, []byte("\t")); hasTab && len(name) > len(message.streamName) && c.isPublished(string(name)) {
			message.streamName, message.payload = string(name), payload
		}
	}
	if c.WithSubjects {
		message.subject, message.payload = cutField(message.payload)
	}
	return message, nil
}

// inputLine is one line of --json input.
type inputLine struct {
	Stream        string          `json:"stream"`
	Subject       string          `json:"subject"`
	Payload       json.RawMessage `json:"payload"`
	PayloadBase64 *[]byte         `json:"payload_base64"`
	Retain        *bool           `json:"retain"`
	// The other fields of subscribe's output are ignored.
	Sequence     json.RawMessage `json:"sequence"`
	SequenceText json.RawMessage `json:"sequence_text"`
	PublishedAt  json.RawMessage `json:"published_at"`
	IsLastValue  json.RawMessage `json:"is_last_value"`
	RelayID      json.RawMessage `json:"relay_id"`
}

// parseJSONLine returns nil for a blank line. A payload that is no string is published as its JSON text.
func (c *publishCommand) parseJSONLine(text []byte) (*inputMessage, error) {
	if text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte(byteOrderMark))); len(text) == 0 {
		return nil, nil
	} else if !utf8.Valid(text) || bytes.IndexByte(text, 0) >= 0 {
		return nil, newUsageError("the line is not UTF-8 text; put a binary payload into payload_base64")
	}
	var line inputLine
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&line); err != nil {
		return nil, newUsageError("expected one JSON object on each line: %w", err)
	} else if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, newUsageError("expected one JSON object on each line, and text follows it")
	}
	message := &inputMessage{streamName: line.Stream, subject: cmp.Or(line.Subject, c.Subject), payload: line.Payload, isRetained: *cmp.Or(line.Retain, &c.Retain)}
	if !isWatchlist(c.Streams) {
		message.streamName = cmp.Or(line.Stream, c.Streams[0])
	}
	var payloadText string
	switch hasPayload := line.Payload != nil && string(line.Payload) != "null"; {
	case message.streamName == "":
		return nil, newUsageError("the field stream is required with several streams")
	case hasPayload == (line.PayloadBase64 != nil):
		return nil, newUsageError("expected exactly one of the fields payload and payload_base64")
	case !hasPayload:
		message.payload = *line.PayloadBase64
	case json.Unmarshal(line.Payload, &payloadText) == nil:
		message.payload = []byte(payloadText)
	}
	return message, nil
}
