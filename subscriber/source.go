package subscriber

import (
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

const sourceScheme = "streamjury"

// PublicKey is an Ed25519 public key.
type PublicKey = identity.PublicKey

// Source locates and authenticates a stream. Its text form is streamjury://SERVICE_KEY@HOST:PORT/STREAM_NAME. The
// optional fields follow the key as ":serial=N,issuer=ADDRESS,issuer=ADDRESS", where the previous release ignores them.
type Source struct {
	// IssuerAddress is the host and port of any of the sponsor's ticket issuers.
	IssuerAddress string
	// ServiceKey is the sponsor key or the sponsor's service key; all trust in the stream derives from it. With the
	// sponsor key the Source stays valid when the service key is replaced.
	ServiceKey PublicKey
	StreamName string
	// FallbackAddresses lists other issuers, separated by commas, so that a subscription can start while the first is down.
	FallbackAddresses string
	// MinSerial refuses the service keys that the sponsor key endorsed before the one with this serial.
	MinSerial uint64
}

func (s Source) listFallbackAddresses() []string {
	return strings.FieldsFunc(s.FallbackAddresses, func(character rune) bool { return character == ',' })
}

// parseOptions ignores an unknown option, which a later release may add.
func (s *Source) parseOptions(options string) (err error) {
	var addresses []string
	for option := range strings.SplitSeq(options, ",") {
		switch name, value, _ := strings.Cut(option, "="); name {
		case "serial":
			s.MinSerial, err = strconv.ParseUint(value, 10, 64)
		case "issuer":
			addresses = append(addresses, value)
			_, _, err = net.SplitHostPort(value)
		}
		if err != nil {
			return fmt.Errorf("option %q: %w", option, err)
		}
	}
	s.FallbackAddresses = strings.Join(addresses, ",")
	return nil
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
	source := Source{IssuerAddress: parsed.Host, ServiceKey: serviceKey, StreamName: streamName}
	options, _ := parsed.User.Password()
	if err := source.parseOptions(options); err != nil {
		return Source{}, fmt.Errorf("stream URL %q: %w", text, err)
	}
	return source, nil
}

func (s Source) String() string {
	var options []string
	if s.MinSerial > 0 {
		options = append(options, fmt.Sprintf("serial=%d", s.MinSerial))
	}
	for _, address := range s.listFallbackAddresses() {
		options = append(options, "issuer="+address)
	}
	user := url.User(s.ServiceKey.String())
	if len(options) > 0 {
		user = url.UserPassword(s.ServiceKey.String(), strings.Join(options, ","))
	}
	return (&url.URL{Scheme: sourceScheme, User: user, Host: s.IssuerAddress, Path: "/" + s.StreamName}).String()
}
