package subscriber

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

var (
	// ErrDenied reports that the issuer refused the token.
	ErrDenied = issuerclient.ErrDenied
	// ErrUnknownStream reports that the sponsor has no open stream of that name. Next returns it after the last message
	// of a stream that was closed.
	ErrUnknownStream = issuerclient.ErrUnknownStream
	// ErrUntrusted reports an issuer that does not hold the Source's key, or a key that it endorsed.
	ErrUntrusted = issuerclient.ErrUntrusted
	// ErrTooManyStreams reports a wildcard that selects over 16,384 streams, or a subscription past Config.MaxSubscriptions.
	ErrTooManyStreams = issuerclient.ErrTooManyStreams
	// ErrStaleListing reports a wildcard whose issuers have no contact with the ledger. Its streams continue, but one that opens and
	// closes before an issuer regains that contact is never found.
	ErrStaleListing = errors.New("no issuer has contact with the ledger, so new streams are not found")
	// ErrInvalidRequest reports a malformed subject pattern, or options that exclude each other.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrClosed reports use of a closed Subscription or Watchlist.
	ErrClosed = errors.New("subscription closed")
)

// findRefusal returns the error in err that the same request would get again, or nil.
func findRefusal(err error) error {
	for _, refusal := range []error{ErrDenied, ErrUnknownStream, ErrUntrusted, ErrTooManyStreams} {
		if errors.Is(err, refusal) {
			return refusal
		}
	}
	return nil
}

// failureSeries counts consecutive failures.
type failureSeries struct {
	count   int
	refusal error
}

// addFailure reports whether err is news: the first failure, or another kind of refusal.
func (s *failureSeries) addFailure(err error) (isNew bool) {
	isNew = s.count == 0 || findRefusal(err) != nil && !errors.Is(err, s.refusal)
	s.count, s.refusal = s.count+1, cmp.Or(findRefusal(err), s.refusal)
	return isNew
}

// GapError reports messages that no reachable relay retains, or that no key from the issuer decrypts. The subscription
// continues after them.
type GapError struct {
	// The lost messages have sequence numbers above After and up to Through.
	After, Through Sequence
	// IsUncertain is true when the range may have had no message, as after a publisher's crash. It may also include
	// delivered messages. It begins at 0 if the subscription starts while a replaced publisher may still be running.
	IsUncertain bool
	// IsRewind is always false: sequence numbers only rise.
	//
	// Deprecated: a replaced publisher key causes a gap with IsUncertain.
	IsRewind bool
	// cause is set when the messages arrived but could not be decrypted.
	cause error
	// since is set when the range may precede Request.Since.
	since time.Time
}

func (e *GapError) Error() string {
	switch {
	case e.cause != nil:
		return fmt.Sprintf("cannot decrypt the messages after sequence %d through %d: %v", e.After, e.Through, e.cause)
	case !e.since.IsZero():
		return fmt.Sprintf("messages since %s may be lost: relays retain only those after sequence %d", e.since.Format(time.RFC3339), e.Through)
	case e.IsUncertain && e.Through == math.MaxInt64:
		return fmt.Sprintf("messages after sequence %d through %d may be lost: the end of the closed stream is unknown", e.After, e.Through)
	case e.IsUncertain:
		return fmt.Sprintf("messages after sequence %d through %d may be lost: the end of a publisher's run is unknown", e.After, e.Through)
	}
	return fmt.Sprintf("no reachable relay retains the messages after sequence %d through %d", e.After, e.Through)
}
