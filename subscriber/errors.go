package subscriber

import (
	"errors"
	"fmt"
)

var (
	// ErrDenied reports that the issuer refused the token.
	ErrDenied = errors.New("access denied")
	// ErrUnknownStream reports that the sponsor has no open stream of that name.
	ErrUnknownStream = errors.New("unknown stream")
	// ErrClosed reports use of a closed Subscription.
	ErrClosed = errors.New("subscription closed")
)

// GapError reports messages that no reachable relay retains. The subscription continues after them. After a
// publisher's restart it also reports that no second relay could be asked for the messages just before it.
type GapError struct {
	// The lost messages have sequence numbers above After and up to Through.
	After, Through Sequence
}

func (e *GapError) Error() string {
	return fmt.Sprintf("no reachable relay retains the messages after sequence %d through %d", e.After, e.Through)
}
