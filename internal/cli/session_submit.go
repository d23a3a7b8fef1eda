package cli

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os/signal"
	"syscall"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/transaction"
)

// requestLifetime is how long a command can be repeated under its request key. The margin covers clock skew.
const requestLifetime = transaction.MaxLifetime - 10*time.Minute

// submit returns the IDs in the result of action. Use it for actions that are harmless to repeat.
func (s *session) submit(signer identity.PrivateKey, action transaction.Action) ([]uint64, error) {
	return s.submitBody(signer, transaction.NewBody(action))
}

func (s *session) submitBody(signer identity.PrivateKey, body *apiv1.TransactionBody) ([]uint64, error) {
	s.isApplied = false
	signal.Ignore(syscall.SIGPIPE) // A closed output must not hide the outcome.
	if _, err := s.connectAs(signer); err != nil {
		return nil, err
	}
	return query(s, func(ledger *client.Client, ctx context.Context, body *apiv1.TransactionBody) ([]uint64, error) {
		acknowledgement, err := ledger.Submit(ctx, signer, body)
		s.isApplied = err == nil
		return acknowledgement.GetResult().GetIds(), err
	}, body)
}

// requestKeyFlag belongs to each command that would move money a second time if it were repeated.
type requestKeyFlag struct {
	RequestKey string `placeholder:"TEXT" help:"Idempotency key: for 50 minutes, a repeat with the same key returns the first result."`
}

// submitOnce names the request key when the outcome is unknown, so that the user can retry without paying twice.
func (f requestKeyFlag) submitOnce(s *session, signer identity.PrivateKey, action transaction.Action) error {
	if f.RequestKey == "" {
		f.RequestKey = rand.Text()
	}
	body := transaction.NewBody(action)
	body.RequestId, body.ExpiresAtMs = transaction.DeriveRequestID(f.RequestKey), time.Now().Add(requestLifetime).UnixMilli()
	_, err := s.submitBody(signer, body)
	if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOutcomeUnknown) || err != nil && s.ctx.Err() != nil {
		return fmt.Errorf("%w\nThe transaction may still be applied. To retry without paying twice, add --request-key %q within %v",
			err, f.RequestKey, requestLifetime)
	}
	return err
}
