package issuer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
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
	TokenKeys keyfunc.Keyfunc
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

// NewToken returns the HS256 token that a login system would issue.
func NewToken(secret []byte, claims Claims) (string, error) {
	encoded := encodedClaims{Streams: claims.Streams, WithholdingLimit: claims.WithholdingLimit, RegisteredClaims: jwt.RegisteredClaims{
		Subject: claims.Subject, Issuer: claims.Issuer, ExpiresAt: jwt.NewNumericDate(claims.Expiry),
	}}
	if claims.Audience != "" {
		encoded.Audience = jwt.ClaimStrings{claims.Audience}
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, encoded).SignedString(secret)
}

func (a Access) validate() error {
	for _, secret := range a.TokenSecrets {
		if len(secret) < MinTokenSecretSize {
			return fmt.Errorf("token secret has %d bytes, expected at least %d", len(secret), MinTokenSecretSize)
		}
	}
	if a.TokenKeys != nil && (a.TokenIssuer == "" || a.TokenAudience == "") {
		return errors.New("token_jwks_url needs token_issuer and token_audience")
	}
	return nil
}

// authorizeStream returns the claims of a token that admits to streamName at now.
func (a Access) authorizeStream(ctx context.Context, token, streamName string, now time.Time) (Claims, error) {
	if a.IsPublic {
		return Claims{Expiry: now.Add(MaxTicketLifetime)}, nil
	}
	if token == "" {
		return Claims{}, connect.NewError(connect.CodeUnauthenticated, errors.New("a token from the sponsor is required"))
	}
	var claims encodedClaims
	_, err := jwt.ParseWithClaims(token, &claims, func(token *jwt.Token) (any, error) { return a.findKeys(ctx, token) },
		jwt.WithValidMethods(a.getAlgorithms()), jwt.WithExpirationRequired(), jwt.WithIssuer(a.TokenIssuer),
		jwt.WithLeeway(loginClockTolerance), jwt.WithTimeFunc(func() time.Time { return now }))
	if errors.Is(err, keyfunc.ErrKeyfunc) {
		// The key may be new and the JWKS URL unreachable, so the subscriber retries.
		return Claims{}, connect.NewError(connect.CodeUnavailable, err)
	}
	if err == nil {
		err = a.checkClaims(claims, now)
	}
	if err != nil {
		return Claims{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	isAllowed := slices.ContainsFunc(claims.Streams, func(pattern string) bool {
		prefix, isPrefix := strings.CutSuffix(pattern, "*")
		return pattern == streamName || (isPrefix && strings.HasPrefix(streamName, prefix))
	})
	if !isAllowed {
		return Claims{}, connect.NewError(connect.CodePermissionDenied, fmt.Errorf("the token's streams claim %q does not match %q", claims.Streams, streamName))
	}
	return Claims{Subject: claims.Subject, Expiry: claims.ExpiresAt.Time, WithholdingLimit: claims.WithholdingLimit}, nil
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

func (a Access) findKeys(ctx context.Context, token *jwt.Token) (any, error) {
	if token.Method != jwt.SigningMethodHS256 {
		return a.TokenKeys.KeyfuncCtx(ctx)(token)
	}
	var secrets jwt.VerificationKeySet
	for _, secret := range a.TokenSecrets {
		secrets.Keys = append(secrets.Keys, secret)
	}
	return secrets, nil
}

func (a Access) checkClaims(claims encodedClaims, now time.Time) error {
	switch {
	case claims.Subject == "":
		return errors.New("token has no sub claim")
	case !claims.ExpiresAt.After(now):
		return jwt.ErrTokenExpired
	case claims.ExpiresAt.After(now.AddDate(maxTokenYears, 0, 0)):
		return fmt.Errorf("token has exp %d, expected Unix seconds and not milliseconds", claims.ExpiresAt.Unix())
	case (a.TokenAudience != "" || len(claims.Audience) > 0) && !slices.Contains(claims.Audience, a.TokenAudience):
		return fmt.Errorf("token has aud %q, and the issuer's token_audience is %q", claims.Audience, a.TokenAudience)
	case claims.WithholdingLimit < 0:
		return fmt.Errorf("token has withholding_limit %g, expected at least 0", claims.WithholdingLimit)
	}
	return nil
}
