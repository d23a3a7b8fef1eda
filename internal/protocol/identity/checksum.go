package identity

import (
	"crypto/sha256"
	"strings"
)

// FormatWithChecksum returns the key's hexadecimal digits with a checksum in the case of their letters, as in Ethereum's
// EIP-55: a letter is uppercase when its bit of the key's SHA-256 hash is set. Any hexadecimal decoder reads the result.
func (k PublicKey) FormatWithChecksum() string {
	digits, checksum := []byte(k.String()), sha256.Sum256(k[:])
	for index, digit := range digits {
		if digit >= 'a' && checksum[index/8]&(0x80>>(index%8)) != 0 {
			digits[index] = digit - 'a' + 'A'
		}
	}
	return string(digits)
}

func hasMixedCase(text string) bool {
	return text != strings.ToLower(text) && text != strings.ToUpper(text)
}
