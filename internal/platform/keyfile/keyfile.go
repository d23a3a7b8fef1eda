// Package keyfile stores private keys and secrets in files that only their owner can read.
package keyfile

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const (
	// FormatVersion is the version of the key file format.
	FormatVersion = 1

	maxFileSize = 16 << 10
	// The file's group is trusted: systemd gives it read access to a credential, and Kubernetes gives an fsGroup write
	// access at every mount. Whoever can read a key gains nothing by writing it.
	forbiddenPermissions = 0o007
)

// storedKey is the JSON form. The public key detects a damaged seed, which would otherwise be a valid other key.
type storedKey struct {
	FormatVersion int                `json:"format_version"`
	PublicKey     identity.PublicKey `json:"public_key"`
	Seed          string             `json:"seed"`
}

// Generate writes a new key to path with mode 0600. It never replaces a file: the error then matches fs.ErrExist.
func Generate(path string) (identity.PrivateKey, error) {
	key := identity.GenerateKey()
	seed := key.Seed()
	encoded, err := json.MarshalIndent(storedKey{FormatVersion, key.Public(), hex.EncodeToString(seed[:])}, "", "  ")
	if err != nil {
		return identity.PrivateKey{}, err
	}
	return key, durable.CreateFile(path, append(encoded, '\n'))
}

// Load reads a file that Generate wrote.
func Load(path string) (identity.PrivateKey, error) {
	encoded, err := LoadSecret(path)
	if err != nil {
		return identity.PrivateKey{}, err
	}
	key, err := decodeKey(encoded)
	if err != nil {
		return key, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

// decodeKey never quotes its input in an error.
func decodeKey(encoded []byte) (identity.PrivateKey, error) {
	var stored storedKey
	if json.Unmarshal(encoded, &stored) != nil {
		return identity.PrivateKey{}, errors.New("content is not a key from `streamjury key generate`")
	}
	if stored.FormatVersion != FormatVersion {
		return identity.PrivateKey{}, fmt.Errorf("format_version is %d, expected %d", stored.FormatVersion, FormatVersion)
	}
	seed, err := hex.DecodeString(stored.Seed)
	if err != nil || len(seed) != identity.SeedSize {
		return identity.PrivateKey{}, fmt.Errorf("seed is not %d hexadecimal digits", 2*identity.SeedSize)
	}
	key := identity.NewKeyFromSeed([identity.SeedSize]byte(seed))
	if key.Public() != stored.PublicKey {
		return identity.PrivateKey{}, fmt.Errorf("seed does not derive public_key %s; the file is damaged", stored.PublicKey)
	}
	return key, nil
}

// GenerateSecret writes 256 random bits as hexadecimal text, under the same terms as Generate.
func GenerateSecret(path string) error {
	secret := make([]byte, 32)
	_, _ = rand.Read(secret) // crypto/rand.Read never returns an error.
	return durable.CreateFile(path, fmt.Appendf(nil, "%x\n", secret))
}

// byteOrderMarks are those of UTF-8 and UTF-16. Another program that reads the same secret may keep a mark or drop it, so neither reading is safe.
var byteOrderMarks = []string{"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"}

// LoadSecret returns the file's content without surrounding white space. It refuses a file that is open to users outside its group.
func LoadSecret(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	switch {
	case err != nil:
		return nil, err
	case len(content) > maxFileSize:
		return nil, fmt.Errorf("%s is larger than %d bytes, so it is no key or secret", path, maxFileSize)
	case info.Mode().Perm()&forbiddenPermissions != 0:
		return nil, fmt.Errorf("%s has mode %#o, which gives other users access; run chmod 600 on it, or set defaultMode: 0440 on a Kubernetes secret", path, info.Mode().Perm())
	case slices.ContainsFunc(byteOrderMarks, func(mark string) bool { return bytes.HasPrefix(content, []byte(mark)) }):
		return nil, fmt.Errorf("%s starts with a byte order mark; save it as UTF-8 without one", path)
	}
	return bytes.TrimSpace(content), nil
}
