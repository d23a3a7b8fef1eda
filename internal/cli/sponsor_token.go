package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/streamjury/streamjury/internal/platform/keyfile"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sponsor/issuer"
)

type tokenClaimFlags struct {
	TokenIssuer   string `env:"STREAMJURY_TOKEN_ISSUER" placeholder:"ISS" help:"The iss claim of subscriber tokens. By default any is accepted."`
	TokenAudience string `env:"STREAMJURY_TOKEN_AUDIENCE" placeholder:"AUD" help:"The aud claim of subscriber tokens. By default a token must have none."`
}

// accessFlags decide who gets tickets.
type accessFlags struct {
	tokenSecretFlag
	tokenClaimFlags
	PreviousTokenSecret string `type:"path" env:"STREAMJURY_PREVIOUS_TOKEN_SECRET" placeholder:"FILE" help:"A second HS256 secret to accept during a rotation."`
	TokenJWKSURL        string `name:"token-jwks-url" env:"STREAMJURY_TOKEN_JWKS_URL" placeholder:"URL" help:"HTTPS URL of the keys that sign RS256 and ES256 subscriber tokens. It needs token_issuer and token_audience."`
	Public              bool   `env:"STREAMJURY_PUBLIC" help:"Give a ticket to anyone. By default a subscriber needs a token."`
}

func (f accessFlags) loadAccess() (access issuer.Access, err error) {
	hasTokenKeys := f.TokenSecret != "" || f.TokenJWKSURL != ""
	switch {
	case f.Public && hasTokenKeys:
		return access, newUsageError("public and token_secret exclude each other, as do public and token_jwks_url: a public issuer checks no token")
	case !f.Public && !hasTokenKeys:
		return access, newMissingSettingError("token-secret")
	}
	access = issuer.Access{IsPublic: f.Public, TokenIssuer: f.TokenIssuer, TokenAudience: f.TokenAudience}
	for setting, path := range map[string]string{"token-secret": f.TokenSecret, "previous-token-secret": f.PreviousTokenSecret} {
		if path != "" {
			secret, err := loadSetting(setting, path, keyfile.LoadSecret)
			if err != nil {
				return access, err
			}
			access.TokenSecrets = append(access.TokenSecrets, secret)
		}
	}
	if f.TokenJWKSURL == "" {
		return access, nil
	}
	if access.TokenKeys, err = issuer.NewTokenKeys(f.TokenJWKSURL); err != nil {
		return access, newUsageError("%v", err)
	}
	return access, nil
}

type sponsorSecretCommand struct {
	File string `arg:"" help:"File to create, with mode 0600. Its text, without the newline, is the HS256 key."`
}

func (c *sponsorSecretCommand) Run(*session) error { return keyfile.GenerateSecret(c.File) }

type sponsorTokenCommand struct {
	tokenSecretFlag
	tokenClaimFlags
	Subject          string        `arg:"" help:"The subscriber's name in the sponsor's login system."`
	Streams          []string      `arg:"" help:"Stream names. A name that ends in * matches every stream with that prefix."`
	Lifetime         time.Duration `default:"24h" help:"Validity of the token."`
	WithholdingLimit float64       `placeholder:"AMOUNT" help:"The most pay that the account's receipts can withhold from relays in an epoch. Set it only for an account that you bill, below what it pays you in an epoch."`
}

func (c *sponsorTokenCommand) Run(s *session) error {
	if c.Lifetime <= 0 || c.WithholdingLimit < 0 {
		return newUsageError("--lifetime is %s and --withholding-limit is %g, expected a positive duration and at least 0", c.Lifetime, c.WithholdingLimit)
	}
	secret, err := c.loadTokenSecret()
	if err != nil {
		return err
	}
	var names []string
	for _, name := range c.Streams { // Without the ledger, either candidate may be the selected stream.
		names = append(names, listNameCandidates(name)...)
		if prefix, _ := protocol.CutWildcard(name); strings.Contains(prefix, "*") || strings.HasSuffix(name, ">") {
			fmt.Fprintf(s.streams.Error, "warning: %q has a * or > that matches only itself; the only wildcard is a * at the end\n", name)
		}
	}
	token, err := issuer.NewToken(secret, issuer.Claims{
		Subject: c.Subject, Streams: names, Expiry: time.Now().Add(c.Lifetime), WithholdingLimit: c.WithholdingLimit,
		Issuer: c.TokenIssuer, Audience: c.TokenAudience,
	})
	if err != nil {
		return newUsageError("--token-secret %s: %w", c.TokenSecret, err)
	}
	return s.printValue("token", token)
}
