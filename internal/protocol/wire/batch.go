package wire

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/payloadkey"
)

// A batch's plaintext is, for each message: subject length (1) | payload length (2) | subject | payload.
// It is encrypted with AES-256-GCM under a key of the run, with the batch number as the nonce.
const (
	messageOverhead = 3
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
}

// GetMessageSize returns the bytes that a message takes in a batch.
func GetMessageSize(subject string, payload []byte) int {
	return messageOverhead + len(subject) + len(payload)
}

// BatchBuilder collects the messages of one batch. The zero value is empty.
type BatchBuilder struct {
	plaintext    []byte
	messageCount int
}

// GetMessageCount returns the count of messages added since the last Reset.
func (b *BatchBuilder) GetMessageCount() int { return b.messageCount }

// HasCapacity reports whether the batch can take a message of messageSize, as GetMessageSize returns it.
func (b *BatchBuilder) HasCapacity(messageSize int) bool {
	return BatchOverhead+len(b.plaintext)+messageSize <= MaxBatchSize
}

// AddMessage copies a message. The caller checks ValidateSubject, MaxPayloadSize and HasCapacity.
func (b *BatchBuilder) AddMessage(subject string, payload []byte) {
	b.plaintext = append(b.plaintext, byte(len(subject)), byte(len(payload)>>8), byte(len(payload)))
	b.plaintext = append(append(b.plaintext, subject...), payload...)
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
	for _, end := splitMessage(remainder); end > 0; _, end = splitMessage(remainder) {
		messageCount, remainder = messageCount+1, remainder[end:]
	}
	if len(remainder) > 0 || messageCount != header.MessageCount {
		return Messages{}, fmt.Errorf("%w: plaintext has %d messages and %d more bytes, expected %d messages",
			ErrMalformedFrame, messageCount, len(remainder), header.MessageCount)
	}
	return Messages{sequence: header.FirstSequence, plaintext: plaintext}, nil
}

// splitMessage returns an end of 0 unless plaintext starts with a whole message.
func splitMessage(plaintext []byte) (payloadOffset, end int) {
	if len(plaintext) < messageOverhead {
		return 0, 0
	}
	payloadOffset, payloadSize := messageOverhead+int(plaintext[0]), int(binary.BigEndian.Uint16(plaintext[1:]))
	if payloadOffset+payloadSize > len(plaintext) || payloadSize > MaxPayloadSize {
		return 0, 0
	}
	return payloadOffset, payloadOffset + payloadSize
}

// Messages are the unread messages of a decrypted batch. The zero value has none.
type Messages struct {
	sequence  protocol.Sequence
	plaintext []byte
}

// TakeMessage returns the next message, whose payload is part of the frame. After the last it releases the frame.
func (m *Messages) TakeMessage() (message Message, exists bool) {
	payloadOffset, end := splitMessage(m.plaintext)
	if end == 0 {
		m.plaintext = nil
		return Message{}, false
	}
	message = Message{Sequence: m.sequence, Subject: string(m.plaintext[messageOverhead:payloadOffset]), Payload: m.plaintext[payloadOffset:end:end]}
	m.sequence, m.plaintext = m.sequence+1, m.plaintext[end:]
	return message, true
}
