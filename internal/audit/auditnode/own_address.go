package auditnode

import (
	"context"
	"errors"
	"slices"

	"connectrpc.com/connect"
)

// A sentinel's configured index is outdated once the sponsor removes an earlier address from its list. The sentinel would
// then stand by for itself, so it recognizes its own calls and takes the index of the address that they reach.

// processIDHeader carries reportForwarder.processID.
const processIDHeader = "Streamjury-Process-Id"

var errOwnCall = errors.New("the called address belongs to the calling sentinel")

func (f *reportForwarder) newCallContext(ctx context.Context) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set(processIDHeader, f.processID)
	return ctx
}

// checkCallerProcess returns connect.CodeAlreadyExists if ctx belongs to the handler of one of the forwarder's own calls.
func (f *reportForwarder) checkCallerProcess(ctx context.Context) error {
	if call, exists := connect.CallInfoForHandlerContext(ctx); exists && call.RequestHeader().Get(processIDHeader) == f.processID {
		return connect.NewError(connect.CodeAlreadyExists, errOwnCall)
	}
	return nil
}

// findOwnIndex returns the configured index, which may exceed addresses, until a call has reached the sentinel itself.
func (s *standby) findOwnIndex(addresses []string) int {
	if ownAddress := s.forwarder.ownAddress.Load(); ownAddress != nil && slices.Contains(addresses, *ownAddress) {
		return slices.Index(addresses, *ownAddress)
	}
	return s.index
}
