package cli

import (
	"cmp"
	"context"
	"os"
	"strings"
	"sync"

	"github.com/streamjury/streamjury/internal/platform/inputfile"
	"github.com/streamjury/streamjury/subscriber"
)

// maxTokenFileSize exceeds any token that an issuer accepts.
const maxTokenFileSize = 64 << 10

type tokenFileFlag struct {
	TokenFile string `type:"path" env:"STREAMJURY_TOKEN_FILE" placeholder:"FILE" help:"File with the sponsor's token. It is read again for each new ticket."`
}

// loadToken returns a request that follows the file. While that is unreadable the last token applies, so that a subscription
// is renewed, and ends with that token.
func (f tokenFileFlag) loadToken(s *session) (request subscriber.Request, err error) {
	if f.TokenFile == "" {
		return request, nil
	}
	if request.Token, err = readTokenFile(f.TokenFile); err != nil {
		return request, newUsageError("--token-file: %w", err)
	}
	if info, err := os.Stat(f.TokenFile); err == nil && info.Mode().IsRegular() { // A pipe can be read only once.
		var mutex sync.Mutex
		lastToken := request.Token
		request.RefreshToken = func(context.Context) (string, error) {
			mutex.Lock()
			defer mutex.Unlock()
			if token, err := readTokenFile(f.TokenFile); err == nil {
				lastToken = cmp.Or(token, lastToken) // A shell's redirection empties the file before it writes the next token.
			} else {
				s.newLogger().Warn("cannot read --token-file; the last token applies until it expires", "error", err)
			}
			return lastToken, nil
		}
	}
	return request, nil
}

func readTokenFile(path string) (string, error) {
	token, err := inputfile.Read(path, maxTokenFileSize)
	return strings.TrimSpace(string(token)), err
}
