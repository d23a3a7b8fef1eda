package issuer

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"slices"

	"github.com/streamjury/streamjury/internal/platform/durable"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
)

// accountSecretFile holds the sponsor's public key and then its account secret, which is the same for every service key.
// With an empty path it stores nothing. A failure is only logged, because the ledger has the secret too.
type accountSecretFile struct {
	path   string
	logger *slog.Logger
}

// loadSecret returns nil unless the file has the secret of sponsorKey.
func (f accountSecretFile) loadSecret(sponsorKey []byte) *revocation.AccountSecret {
	content, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("cannot read the stored account secret", "error", err)
	}
	if secret, isOwn := bytes.CutPrefix(content, sponsorKey); isOwn && len(secret) == revocation.SecretSize {
		return new(revocation.AccountSecret(secret))
	}
	return nil
}

func (f accountSecretFile) saveSecret(sponsorKey []byte, secret revocation.AccountSecret) {
	if f.path == "" {
		return
	}
	if err := durable.WriteFile(f.path, slices.Concat(sponsorKey, secret[:])); err != nil {
		f.logger.Warn("cannot store the account secret", "error", err)
	}
}
