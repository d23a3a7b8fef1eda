package relaynode

import (
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

const formerAddress, currentAddress = "former.invalid:7200", "current.invalid:7200"

func newTestAddressCheck(dataDirectory string) *addressCheck {
	return newAddressCheck(Config{DataDirectory: dataDirectory, Logger: slog.New(slog.DiscardHandler)})
}

func TestPublisherWithAnOutdatedRouteConfirmsNoAddress(t *testing.T) {
	check := newTestAddressCheck("")
	check.recordResult(formerAddress, nil)
	check.recordAttach(currentAddress)
	check.recordResult(currentAddress, os.ErrPermission)
	require.ErrorIs(t, check.getErrorAt(currentAddress), os.ErrPermission)
	require.ErrorIs(t, check.checkRegistration(t.Context(), &apiv1.Relay{Address: currentAddress}), os.ErrPermission)
}

func TestStoredAddressCountsOnlyWhileADialNeitherSucceedsNorFindsAnotherDaemon(t *testing.T) {
	for _, result := range []error{nil, errOtherReplica} {
		dataDirectory := t.TempDir()
		restartAndDial := func(result error) error {
			check := newTestAddressCheck(dataDirectory)
			require.ErrorIs(t, check.getErrorAt(currentAddress), errUnchecked)
			check.recordResult(currentAddress, result)
			return check.getErrorAt(currentAddress)
		}
		first := newTestAddressCheck(dataDirectory)
		first.recordAttach(currentAddress)
		first.recordResult(currentAddress, os.ErrPermission)
		require.NoError(t, restartAndDial(os.ErrPermission))
		require.ErrorIs(t, restartAndDial(result), result)
		require.ErrorIs(t, restartAndDial(os.ErrPermission), os.ErrPermission)
	}
}
