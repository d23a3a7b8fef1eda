package client

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

var (
	// ErrNotFound reports a query for a record that does not exist.
	ErrNotFound = errors.New("not found")
	// ErrInvalidRequest reports a request that no node will accept.
	ErrInvalidRequest = errors.New("invalid request")
	// ErrOutOfRange is the ErrInvalidRequest for a part of the history that is older than the nodes' retention, or in the future.
	ErrOutOfRange = fmt.Errorf("%w", ErrInvalidRequest)
	// ErrUnavailable reports that the context ended before any node answered. A transaction may still be applied.
	ErrUnavailable = errors.New("ledger unavailable")
	// ErrOutcomeUnknown reports a transaction that expired, could not pay its fee, or was refused without a record, while it
	// was being resent. An earlier attempt may have been applied, or may still be; query the state to find out.
	ErrOutcomeUnknown = errors.New("transaction outcome unknown")
	// ErrHistoryChanged reports a ledger that lacks what this client has seen. It accompanies ErrUnavailable after a fork
	// or a rollback, and ends WatchEvents after a restore from a backup.
	ErrHistoryChanged = errors.New("ledger history changed")
	// ErrClosed reports a call on a closed Client.
	ErrClosed = errors.New("ledger client closed")
)

// RejectionError reports a transaction that the ledger refused. It changed nothing, except that it paid its fee.
type RejectionError = transaction.Rejection

// GetRejectionCode returns the code of the RejectionError in err's chain, or 0 when there is none.
func GetRejectionCode(err error) apiv1.RejectionCode {
	if rejection, isRejection := errors.AsType[*RejectionError](err); isRejection {
		return rejection.Code
	}
	return apiv1.RejectionCode_REJECTION_CODE_UNSPECIFIED
}

// finalError ends a retry loop with its cause.
type finalError struct{ cause error }

func (e finalError) Error() string { return e.cause.Error() }

// getFinalError returns the error to report when err would recur on every node, and nil when another attempt
// may succeed.
func getFinalError(err error) error {
	if final, isFinal := errors.AsType[finalError](err); isFinal {
		return final.cause
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("%w: the ledger node does not implement this call; upgrade the ledger nodes first", ErrInvalidRequest)
	}
	answer, isConnectError := errors.AsType[*connect.Error](err)
	if !isConnectError || !connect.IsWireError(err) {
		return nil
	}
	switch answer.Code() {
	case connect.CodeNotFound:
		return fmt.Errorf("%w: %s", ErrNotFound, answer.Message())
	case connect.CodeOutOfRange:
		return fmt.Errorf("%w: %s", ErrOutOfRange, answer.Message())
	case connect.CodeInvalidArgument, connect.CodeUnauthenticated, connect.CodePermissionDenied, connect.CodeFailedPrecondition:
		return fmt.Errorf("%w: %s", ErrInvalidRequest, answer.Message())
	}
	return nil
}
