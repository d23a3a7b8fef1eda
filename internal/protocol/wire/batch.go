package wire

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

// A batch's plaintext is, for each message: subject length (1) | payload length (2) | subject | payload. The top bit of
// the payload length marks a retained message, whose payload is followed by an origin size (1) and, in a repeat, the origin:
// the original's sequence number (8) and publish time (8).
// It is encrypted with AES-256-GCM under a key of the run, with the batch number as the nonce.
const (
	messageOverhead = 3
	retainedFlag    = 1 << 15
	originSize      = 16
	tagSize         = 16
	nonceSize       = 12
	// BatchOverhead is the size of a Batch frame beyond its plaintext.
	BatchOverhead = HeaderSize + ciphertextOffset + tagSize
)

// ErrDecryptionFailed reports a batch that the given payload key does not decrypt.
var ErrDecryptionFailed = errors.New("batch decryption failed")

// Message is one message of a batch.
type Message struct {
	Sequence protocol.Sequence
	// Subject is empty when the message has none.
	Subject string
	Payload []byte
	// IsRetained makes the message the last value of Subject. With an empty Payload it removes that value.
	IsRetained bool
	// Origin is zero unless the message repeats a last value, so that relays go on retaining it. A repeat is no news.
	Origin Origin
}

// Origin is the message that another repeats.
type Origin struct {
	Sequence          protocol.Sequence
	PublishedAtMicros int64
}

// GetSize returns the bytes that the message takes in a batch.
func (m *Message) GetSize() int {
	switch size := messageOverhead + len(m.Subject) + len(m.Payload); {
	case !m.IsRetained:
		return size
	case m.Origin.Sequence == 0:
		return size + 1
	default:
		return size + 1 + originSize
	}
}

// BatchBuilder collects the messages of one batch. The zero value is empty.
type BatchBuilder struct {
	// RetainedAfter is that of the batch's Header.
	RetainedAfter protocol.Sequence
	plaintext     []byte
	messageCount  int
}

// GetMessageCount returns the count of messages added since the last Reset.
func (b *BatchBuilder) GetMessageCount() int { return b.messageCount }

// HasCapacity reports whether the batch can take a message of messageSize, as Message.GetSize returns it.
func (b *BatchBuilder) HasCapacity(messageSize int) bool {
	return BatchOverhead+len(b.plaintext)+messageSize <= MaxBatchSize
}

// AddMessage copies a message, without its Sequence. The caller checks ValidateSubject, MaxPayloadSize and HasCapacity.
func (b *BatchBuilder) AddMessage(message Message) {
	length := uint16(len(message.Payload))
	if message.IsRetained {
		length |= retainedFlag
	}
	b.plaintext = binary.BigEndian.AppendUint16(append(b.plaintext, byte(len(message.Subject))), length)
	b.plaintext = append(append(b.plaintext, message.Subject...), message.Payload...)
	if origin := message.Origin; message.IsRetained && origin.Sequence == 0 {
		b.plaintext = append(b.plaintext, 0)
	} else if message.IsRetained {
		b.plaintext = binary.BigEndian.AppendUint64(append(b.plaintext, originSize), uint64(origin.Sequence))
		b.plaintext = binary.BigEndian.AppendUint64(b.plaintext, uint64(origin.PublishedAtMicros))
	}
	b.messageCount++
}

// Reset empties the builder and keeps its buffer.
func (b *BatchBuilder) Reset() { b.plaintext, b.messageCount = b.plaintext[:0], 0 }

// runCipher caches the cipher of the last key and run.
type runCipher struct {
	key   payloadkey.Key
	run   Run
	aead  cipher.AEAD
	nonce [nonceSize]byte
}

func (c *runCipher) prepareBatch(key payloadkey.Key, header Header) (aead cipher.AEAD, nonce []byte) {
	if run := header.GetRun(); c.aead == nil || c.run != run || c.key != key {
		context := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(run.Generation)), uint64(run.ID))
		c.key, c.run, c.aead = key, run, key.NewCipher(context)
	}
	binary.BigEndian.PutUint32(c.nonce[nonceSize-4:], header.BatchNumber)
	return c.aead, c.nonce[:]
}

// Decrypter decrypts batches. The zero value is ready for use; it is not safe for concurrent use.
type Decrypter struct{ cipher runCipher }

// DecryptBatch overwrites the ciphertext of a Batch frame with its messages. Every subscriber has key, so only a
// Verifier shows that the publisher sent the frame.
func (d *Decrypter) DecryptBatch(frame Frame, key payloadkey.Key) (Messages, error) {
	header, err := frame.DecodeHeader()
	if err != nil {
		return Messages{}, err
	}
	aead, nonce := d.cipher.prepareBatch(key, header)
	ciphertext := frame.Body()[ciphertextOffset:]
	plaintext, err := aead.Open(ciphertext[:0], nonce, ciphertext, nil)
	if err != nil {
		return Messages{}, fmt.Errorf("%w: first sequence %d, key ID %s", ErrDecryptionFailed, header.FirstSequence, header.KeyID)
	}
	return decodeMessages(header, plaintext)
}

func decodeMessages(header Header, plaintext []byte) (Messages, error) {
	messageCount, remainder := 0, plaintext
	for _, _, end := splitMessage(remainder); end > 0; _, _, end = splitMessage(remainder) {
		messageCount, remainder = messageCount+1, remainder[end:]
	}
	if len(remainder) > 0 || messageCount != header.MessageCount {
		return Messages{}, fmt.Errorf("%w: plaintext has %d messages and %d more bytes, expected %d messages",
			ErrMalformedFrame, messageCount, len(remainder), header.MessageCount)
	}
	return Messages{sequence: header.FirstSequence, plaintext: plaintext}, nil
}

// splitMessage returns an end of 0 unless plaintext starts with a whole message.
func splitMessage(plaintext []byte) (payloadOffset, payloadEnd, end int) {
	if len(plaintext) < messageOverhead {
		return 0, 0, 0
	}
	length := int(binary.BigEndian.Uint16(plaintext[1:]))
	payloadOffset = messageOverhead + int(plaintext[0])
	payloadEnd = payloadOffset + length&^retainedFlag
	if end = payloadEnd; length&retainedFlag != 0 {
		if end >= len(plaintext) || plaintext[end] != 0 && plaintext[end] != originSize {
			return 0, 0, 0
		}
		end += 1 + int(plaintext[end])
	}
	if end > len(plaintext) || payloadEnd-payloadOffset > MaxPayloadSize || end > payloadEnd+1 && binary.BigEndian.Uint64(plaintext[end-originSize:]) == 0 {
		return 0, 0, 0
	}
	return payloadOffset, payloadEnd, end
}

// Messages are the unread messages of a decrypted batch. The zero value has none.
type Messages struct {
	sequence  protocol.Sequence
	plaintext []byte
}

// TakeMessage returns the next message, whose payload is part of the frame. After the last it releases the frame.
func (m *Messages) TakeMessage() (message Message, exists bool) {
	payloadOffset, payloadEnd, end := splitMessage(m.plaintext)
	if end == 0 {
		m.plaintext = nil
		return Message{}, false
	}
	message = Message{Sequence: m.sequence, Subject: string(m.plaintext[messageOverhead:payloadOffset]), Payload: m.plaintext[payloadOffset:payloadEnd:payloadEnd]}
	if message.IsRetained = end > payloadEnd; end > payloadEnd+1 {
		origin := m.plaintext[end-originSize:]
		message.Origin = Origin{protocol.Sequence(binary.BigEndian.Uint64(origin)), int64(binary.BigEndian.Uint64(origin[8:]))}
	}
	m.sequence, m.plaintext = m.sequence+1, m.plaintext[end:]
	return message, true
}
