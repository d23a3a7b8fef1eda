package identity

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChecksumDetectsEachMistypedDigit(t *testing.T) {
	key := NewKeyFromSeed([SeedSize]byte{}).Public()
	text := key.FormatWithChecksum()
	require.Equal(t, "3b6A27BCCeb6A42d62A3A8d02A6f0d73653215771De243A63Ac048a18b59da29", text)
	for _, valid := range []string{text, strings.ToLower(text), strings.ToUpper(text)} {
		parsed, err := ParsePublicKey(valid)
		require.NoError(t, err)
		require.Equal(t, key, parsed)
	}
	for index := range text {
		for _, digit := range strings.Replace("0123456789abcdefABCDEF", text[index:index+1], "", 1) {
			_, err := ParsePublicKey(text[:index] + string(digit) + text[index+1:])
			require.ErrorContains(t, err, "checksum")
		}
	}
}
