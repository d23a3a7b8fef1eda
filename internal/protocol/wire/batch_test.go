package wire

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A publisher can sign any plaintext, so its decoder sees hostile input too.
func FuzzDecodePlaintext(f *testing.F) {
	f.Add([]byte("\x02\x00\x03eqabc\x00\x00\x00"), uint8(2))
	f.Add([]byte("\x02\x00\x09eqabc"), uint8(1))
	f.Add([]byte("\x01\x80\x01ab\x00\x01\x80\x01ab\x10sequencetime...."), uint8(2))
	f.Fuzz(func(t *testing.T, plaintext []byte, messageCount uint8) {
		messages, err := decodeMessages(Header{FirstSequence: 1, MessageCount: int(messageCount)}, plaintext)
		if err != nil {
			require.Empty(t, messages)
			return
		}
		var builder BatchBuilder
		for message, exists := messages.TakeMessage(); exists; message, exists = messages.TakeMessage() {
			builder.AddMessage(message)
		}
		require.EqualValues(t, messageCount, builder.GetMessageCount())
		require.True(t, bytes.Equal(plaintext, builder.plaintext))
	})
}

func TestPlainSubjectsAreValidByTheFullRules(t *testing.T) {
	for pair := range 1 << 16 {
		for _, prefix := range []string{"", "a", strings.Repeat("a", MaxSubjectSize-1)} {
			if subject := prefix + string([]byte{byte(pair >> 8), byte(pair)}); isPlainASCII(subject) {
				require.NoError(t, validateTokens(subject, false))
			}
		}
	}
	require.False(t, isPlainASCII("a..b"))
}
