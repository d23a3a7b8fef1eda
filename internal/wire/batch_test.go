package wire

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// A publisher can sign any plaintext, so its decoder sees hostile input too.
func FuzzDecodePlaintext(f *testing.F) {
	f.Add([]byte("\x02\x00\x03eqabc\x00\x00\x00"), uint8(2))
	f.Add([]byte("\x02\x00\x09eqabc"), uint8(1))
	f.Fuzz(func(t *testing.T, plaintext []byte, messageCount uint8) {
		messages, err := appendMessages(nil, Header{FirstSequence: 1, MessageCount: int(messageCount)}, plaintext)
		if err != nil {
			require.Empty(t, messages)
			return
		}
		require.Len(t, messages, int(messageCount))
		var builder BatchBuilder
		for _, message := range messages {
			builder.AddMessage(message.Subject, message.Payload)
		}
		require.True(t, bytes.Equal(plaintext, builder.plaintext))
	})
}
