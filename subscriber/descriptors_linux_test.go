package subscriber

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/stream/subscribercore"
)

// The limit applies to the whole process, so this test is not parallel, as one with a fixture would be.
func TestBackupsLeaveDescriptorsFree(t *testing.T) {
	subscription := newSubscription(NewClient(Config{}), Request{}, subscribercore.Mode{}, nil)
	waitForSlot := func(isPrimary bool) error {
		handshake, endHandshake := context.WithCancel(t.Context())
		defer endHandshake()
		return subscription.waitForDialSlot(t.Context(), handshake, &link{}, dialTarget{address: "relay", isPrimary: isPrimary})
	}
	require.NoError(t, waitForSlot(false))

	var original syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &original))
	// Some descriptors are always in use, so fewer than reservedDescriptorCount are free.
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: reservedDescriptorCount, Max: original.Max}))
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &original)) }()
	require.ErrorIs(t, waitForSlot(false), syscall.EMFILE)
	require.NoError(t, waitForSlot(true))
}
