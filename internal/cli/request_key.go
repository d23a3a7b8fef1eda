package cli

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

const (
	// requestLifetime is how long a command can be repeated under its request key. The margin covers clock skew.
	requestLifetime = transaction.MaxLifetime - 10*time.Minute

	// A generated request key ends with expirySeparator and its expiry. Every attempt signs that expiry, so the ledger
	// refuses the request from the time at which it may forget the first result.
	expirySeparator = "_expires_"
	expiryLayout    = "20060102T150405Z"
)

// requestKeyFlag belongs to each command that would move money a second time if it were repeated.
type requestKeyFlag struct {
	RequestKey *string `placeholder:"TEXT" help:"Idempotency key: for 50 minutes from its first use, a repeat with the same key returns the first result."`
}

// parseExpiry returns false for a key that the user chose.
func parseExpiry(requestKey string) (expiry time.Time, isGenerated bool) {
	_, text, _ := strings.Cut(requestKey, expirySeparator)
	expiry, err := time.Parse(expiryLayout, text)
	return expiry, err == nil
}

// submitOnce submits the action that prepareAction returns. It names the request key when the outcome is unknown, so
// that the user can retry without paying twice.
func (f requestKeyFlag) submitOnce(s *session, prepareAction func() (identity.PrivateKey, transaction.Action, error)) error {
	expiry, isRetry := time.Now().Add(requestLifetime), f.RequestKey != nil
	requestKey := rand.Text() + expirySeparator + expiry.UTC().Format(expiryLayout)
	if isRetry {
		requestKey = *f.RequestKey
	}
	if requestKey == "" {
		return newUsageError("--request-key is empty, expected a text that identifies the payment")
	}
	deadline := fmt.Sprintf("and let the retry end within %v of this key's first use", requestLifetime)
	keyExpiry, isGenerated := parseExpiry(requestKey)
	if isGenerated {
		expiry, deadline = keyExpiry, "before "+keyExpiry.Format(time.RFC3339)
	}
	signer, action, err := prepareAction()
	if err == nil && !isGenerated {
		expiry, err = s.extendExpiry(signer, expiry)
	}
	if err == nil {
		body := transaction.NewBody(action)
		body.RequestId, body.ExpiresAtMs = transaction.DeriveRequestID(requestKey), expiry.UnixMilli()
		_, err = s.submitBody(signer, body)
	}
	switch {
	case err == nil:
		return nil
	case isRetry && isGenerated && client.GetRejectionCode(err) == transaction.Expired:
		return newUsageError("request key %q expired at %s, and the ledger no longer knows whether an earlier attempt was applied: "+
			"check `account movements` before you repeat the command without the key (%s)", requestKey, expiry.Format(time.RFC3339), err.Error())
	case s.ctx.Err() != nil || getExitCode(err) == exitUnavailable:
		return fmt.Errorf("%w\nThe transaction may still be applied. To retry without paying twice, add --request-key %q %s", err, requestKey, deadline)
	}
	return err
}

// extendExpiry returns at least requestLifetime after the ledger's time. The ledger forgets a request by that time, so
// a slow local clock would let a timely retry apply again.
func (s *session) extendExpiry(signer identity.PrivateKey, expiry time.Time) (time.Time, error) {
	if _, err := s.connectAs(signer); err != nil {
		return expiry, err
	}
	network, err := s.getNetwork()
	return time.UnixMilli(max(expiry.UnixMilli(), network.GetStatus().GetTimeMs()+requestLifetime.Milliseconds())), err
}
