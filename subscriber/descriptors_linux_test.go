package subscriber

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The limit applies to the whole process, so this test is not parallel.
func TestBackupsLeaveDescriptorsFree(t *testing.T) {
	f := newFixture(t)
	waitForSlot := func(isPrimary bool) error {
		handshake, endHandshake := context.WithCancel(t.Context())
		defer endHandshake()
		return f.waitForDialSlot(t.Context(), handshake, &link{}, dialTarget{address: "relay", isPrimary: isPrimary})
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
