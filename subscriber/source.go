package subscriber

import (
	"fmt"
	"net/url"
	"strings"

	"github.com/streamjury/streamjury/internal/identity"
)

const sourceScheme = "streamjury"

// PublicKey is an Ed25519 public key.
type PublicKey = identity.PublicKey

// Source locates and authenticates a stream. Its text form is streamjury://SERVICE_KEY@HOST:PORT/STREAM_NAME.
type Source struct {
	// IssuerAddress is the host and port of any of the sponsor's ticket issuers.
	IssuerAddress string
	// ServiceKey is the sponsor key or the sponsor's service key; all trust in the stream derives from it. With the
	// sponsor key the Source stays valid when the service key is replaced.
	ServiceKey PublicKey
	StreamName string
}

// ParseSource parses the text form of a Source.
func ParseSource(text string) (Source, error) {
	parsed, err := url.Parse(strings.TrimSpace(text))
	if err != nil {
		return Source{}, fmt.Errorf("stream URL: %w", err)
	}
	streamName := strings.TrimPrefix(parsed.Path, "/")
	if parsed.Scheme != sourceScheme || parsed.Port() == "" || streamName == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return Source{}, fmt.Errorf("stream URL %q does not have the form %s://SERVICE_KEY@HOST:PORT/STREAM_NAME", text, sourceScheme)
	}
	serviceKey, err := identity.ParsePublicKey(parsed.User.Username())
	if err != nil {
		return Source{}, fmt.Errorf("service key of stream URL %q: %w", text, err)
	}
	return Source{IssuerAddress: parsed.Host, ServiceKey: serviceKey, StreamName: streamName}, nil
}

func (s Source) String() string {
	return (&url.URL{Scheme: sourceScheme, User: url.User(s.ServiceKey.String()), Host: s.IssuerAddress, Path: "/" + s.StreamName}).String()
}
