package issuer

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/golang-jwt/jwt/v5"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/revocation"
	"github.com/streamjury/streamjury/internal/sponsor/audience"
	"github.com/streamjury/streamjury/internal/sponsor/granting"
)

const (
	// MinTokenSecretSize is the least secret length in bytes that RFC 7518 allows for HS256.
	MinTokenSecretSize = 32
	// loginClockTolerance is how far the login system's clock may be ahead of network time.
	loginClockTolerance = time.Minute
	// maxTokenYears is far below the 50,000 years of an expiry in milliseconds.
	maxTokenYears = 1000
)

// Access decides who gets tickets. The zero value refuses everyone.
type Access struct {
	// TokenSecrets are the HS256 secrets that the sponsor's login system signs tokens with: two during a rotation.
	TokenSecrets [][]byte
	// TokenKeys verifies RS256 and ES256 tokens. It requires TokenIssuer and TokenAudience, because a login provider
	// signs other applications' tokens with the same keys.
	TokenKeys *TokenKeys
	// TokenIssuer, when set, is the required iss claim.
	TokenIssuer string
	// TokenAudience is the required aud claim. When it is empty, a token must have none.
	TokenAudience string
	// IsPublic gives a ticket to anyone who asks.
	IsPublic bool
}

// Claims is the content of a subscriber's token.
type Claims struct {
	// Subject names the account. It is empty for public access.
	Subject string
	// Streams holds names, and prefixes followed by "*".
	Streams []string
	Expiry  time.Time
	// WithholdingLimit is the most pay that the account's receipts can withhold in an epoch; 0 for a free account.
	WithholdingLimit float64
	Issuer, Audience string
}

type encodedClaims struct {
	jwt.RegisteredClaims
	Streams          jwt.ClaimStrings `json:"streams"`
	WithholdingLimit float64          `json:"withholding_limit,omitempty"`
}

// UnmarshalJSON reads only the exact claim names. For a struct, encoding/json would match them in any letter case.
func (c *encodedClaims) UnmarshalJSON(encoded []byte) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &values); err != nil {
		return err
	}
	for name, field := range map[string]any{
		"iss": &c.Issuer, "sub": &c.Subject, "aud": &c.Audience, "exp": &c.ExpiresAt, "nbf": &c.NotBefore,
		"streams": &c.Streams, "withholding_limit": &c.WithholdingLimit,
	} {
		if value, exists := values[name]; exists {
			if err := json.Unmarshal(value, field); err != nil {
				return fmt.Errorf("claim %s: %w", name, err)
			}
		}
	}
	return nil
}

// NewToken returns the HS256 token that a login system would issue.
func NewToken(secret []byte, claims Claims) (string, error) {
	if err := checkTokenSecret(secret); err != nil {
		return "", err
	}
	encoded := encodedClaims{Streams: claims.Streams, WithholdingLimit: claims.WithholdingLimit, RegisteredClaims: jwt.RegisteredClaims{
		Subject: claims.Subject, Issuer: claims.Issuer, ExpiresAt: jwt.NewNumericDate(claims.Expiry),
	}}
	if claims.Audience != "" {
		encoded.Audience = jwt.ClaimStrings{claims.Audience}
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, encoded).SignedString(secret)
}

// ErrInvalidSetting reports a Config that no restart can make work.
var ErrInvalidSetting = errors.New("invalid setting")

func checkTokenSecret(secret []byte) error {
	if len(secret) < MinTokenSecretSize {
		return fmt.Errorf("%w: token secret has %d bytes, expected at least %d", ErrInvalidSetting, len(secret), MinTokenSecretSize)
	}
	return nil
}

func (a Access) validate() error {
	for _, secret := range a.TokenSecrets {
		if err := checkTokenSecret(secret); err != nil {
			return err
		}
	}
	if a.TokenKeys != nil && (a.TokenIssuer == "" || a.TokenAudience == "") {
		return fmt.Errorf("%w: token_jwks_url needs token_issuer and token_audience", ErrInvalidSetting)
	}
	return nil
}

// tokenVerifier verifies each token of one watchlist once, and keeps what its grants share.
type tokenVerifier struct {
	access Access
	// claims and err are the result for token, unless that is empty.
	token  string
	claims Claims
	err    error
	// account is that of claims.Subject, or 0 before its first grant.
	account audience.AccountID
	tagger  revocation.Tagger
}

// authorizeStream returns the claims of a token that admits to streamName at now.
func (v *tokenVerifier) authorizeStream(ctx context.Context, token, streamName string, now time.Time) (Claims, error) {
	if token != v.token || token == "" {
		v.token, v.account = token, 0
		v.claims, v.err = v.access.authenticateToken(ctx, token, now)
	}
	if v.err == nil && !protocol.MatchesAnyName(v.claims.Streams, streamName) {
		return Claims{}, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the token's streams claim %q does not match %q", v.claims.Streams, streamName))
	}
	return Claims{Subject: v.claims.Subject, Expiry: v.claims.Expiry, WithholdingLimit: v.claims.WithholdingLimit}, v.err
}

func (a Access) authenticateToken(ctx context.Context, token string, now time.Time) (Claims, error) {
	if a.IsPublic {
		return Claims{Streams: []string{"*"}, Expiry: now.Add(granting.MaxTicketLifetime)}, nil
	}
	if token == "" {
		return Claims{}, connect.NewError(connect.CodeUnauthenticated, errors.New("a token from the sponsor is required"))
	}
	claims, mayHaveNewKey, err := a.verifyToken(token, now)
	if mayHaveNewKey {
		if err := a.TokenKeys.refreshKeys(ctx, token); err != nil {
			return Claims{}, connect.NewError(connect.CodeUnavailable, fmt.Errorf("no known key verifies the token, and token_jwks_url has not answered: %w", err))
		}
		claims, _, err = a.verifyToken(token, now)
	}
	if err != nil {
		return Claims{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return Claims{Subject: claims.Subject, Streams: claims.Streams, Expiry: claims.ExpiresAt.Time, WithholdingLimit: claims.WithholdingLimit}, nil
}

// verifyToken returns mayHaveNewKey for a token whose only fault is that none of the present TokenKeys verifies it.
func (a Access) verifyToken(token string, now time.Time) (claims encodedClaims, mayHaveNewKey bool, err error) {
	var claimsErr error
	usesTokenKeys := false
	findKeys := func(token *jwt.Token) (any, error) {
		if extensions, hasExtensions := token.Header["crit"]; hasExtensions {
			return nil, fmt.Errorf("the header crit requires the extensions %v, and the issuer implements none", extensions)
		}
		// Invalid claims refuse a token whichever key signed it.
		if claimsErr = a.checkClaims(claims, now); claimsErr != nil {
			return nil, claimsErr
		}
		usesTokenKeys = token.Method != jwt.SigningMethodHS256
		return a.findKeys(token), nil
	}
	_, err = jwt.ParseWithClaims(token, &claims, findKeys, jwt.WithValidMethods(a.getAlgorithms()), jwt.WithoutClaimsValidation())
	if err != nil && usesTokenKeys {
		return claims, true, fmt.Errorf("no key of token_jwks_url verifies the token: %w", err)
	}
	return claims, false, cmp.Or(claimsErr, err)
}

// getAlgorithms never returns nil, which the parser would take as any algorithm.
func (a Access) getAlgorithms() []string {
	algorithms := []string{}
	if len(a.TokenSecrets) > 0 {
		algorithms = append(algorithms, jwt.SigningMethodHS256.Alg())
	}
	if a.TokenKeys != nil {
		algorithms = append(algorithms, jwt.SigningMethodRS256.Alg(), jwt.SigningMethodES256.Alg())
	}
	return algorithms
}

func (a Access) findKeys(token *jwt.Token) jwt.VerificationKeySet {
	if token.Method != jwt.SigningMethodHS256 {
		return a.TokenKeys.findKeys(token)
	}
	var secrets jwt.VerificationKeySet
	for _, secret := range a.TokenSecrets {
		secrets.Keys = append(secrets.Keys, secret)
	}
	return secrets
}

func (a Access) checkClaims(claims encodedClaims, now time.Time) error {
	err := jwt.NewValidator(jwt.WithExpirationRequired(), jwt.WithIssuer(a.TokenIssuer),
		jwt.WithLeeway(loginClockTolerance), jwt.WithTimeFunc(func() time.Time { return now })).Validate(claims)
	audiences := slices.DeleteFunc(slices.Clone(claims.Audience), func(audience string) bool { return audience == "" })
	switch {
	case err != nil:
		return err
	case claims.Subject == "":
		return errors.New("token has no sub claim")
	case !claims.ExpiresAt.After(now):
		return jwt.ErrTokenExpired
	case claims.ExpiresAt.After(now.AddDate(maxTokenYears, 0, 0)):
		return fmt.Errorf("token has exp %d, expected Unix seconds and not milliseconds", claims.ExpiresAt.Unix())
	case (a.TokenAudience != "" || len(audiences) > 0) && !slices.Contains(audiences, a.TokenAudience):
		return fmt.Errorf("token has aud %q, and the issuer's token_audience is %q", claims.Audience, a.TokenAudience)
	case claims.WithholdingLimit < 0:
		return fmt.Errorf("token has withholding_limit %g, expected at least 0", claims.WithholdingLimit)
	}
	return nil
}
