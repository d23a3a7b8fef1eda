package node

import (
	"fmt"

	"connectrpc.com/connect"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func newError(code connect.Code, format string, arguments ...any) error {
	return connect.NewError(code, fmt.Errorf(format, arguments...))
}

func parseKey(field string, encoded []byte) (identity.PublicKey, error) {
	key, err := identity.NewPublicKey(encoded)
	if err != nil {
		return key, newError(connect.CodeInvalidArgument, "%s: %w", field, err)
	}
	return key, nil
}

// requireFound turns a nil record into a NOT_FOUND error that describes it.
func requireFound[Record any](record *Record, format string, arguments ...any) (*Record, error) {
	if record == nil {
		return nil, newError(connect.CodeNotFound, format, arguments...)
	}
	return record, nil
}
