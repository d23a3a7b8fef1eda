package relaynode

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/view"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/rules"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

const formerAddress, currentAddress = "former.invalid:7200", "current.invalid:7200"

func newTestAddressCheck(dataDirectory string) *addressCheck {
	return newAddressCheck(Config{DataDirectory: dataDirectory, Logger: slog.New(slog.DiscardHandler)})
}

func TestPublisherWithAnOutdatedRouteConfirmsNoAddress(t *testing.T) {
	check := newTestAddressCheck("")
	check.recordResult(formerAddress, nil)
	check.recordAttach(formerAddress, currentAddress)
	check.applyPendingAttach(currentAddress)
	check.recordResult(currentAddress, os.ErrPermission)
	require.ErrorIs(t, check.getErrorAt(currentAddress), os.ErrPermission)
	require.ErrorIs(t, check.checkRegistration(t.Context(), &apiv1.Relay{Address: currentAddress}), os.ErrPermission)
}

func TestPublisherConfirmsANewAddressInAnyOrderOfRouteAndView(t *testing.T) {
	// The daemon has either reached the former address, or found there the daemon that it replaces.
	for _, formerResult := range []error{nil, errOtherReplica} {
		for _, addressInView := range []string{formerAddress, currentAddress} {
			check := newTestAddressCheck("")
			check.recordResult(formerAddress, formerResult)
			check.recordAttach(currentAddress, addressInView)
			check.recordResult(formerAddress, errOtherReplica) // This dial was in progress.
			check.applyPendingAttach(currentAddress)
			check.recordResult(currentAddress, os.ErrPermission)
			check.recordAttach(formerAddress, currentAddress)
			require.NoError(t, check.getErrorAt(currentAddress), "former result %v, view at %s", formerResult, addressInView)
		}
	}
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
		first.recordAttach(currentAddress, currentAddress)
		first.recordResult(currentAddress, os.ErrPermission)
		require.NoError(t, restartAndDial(os.ErrPermission))
		require.ErrorIs(t, restartAndDial(result), result)
		require.ErrorIs(t, restartAndDial(os.ErrPermission), os.ErrPermission)
	}
}

func TestStoredAddressIsWithdrawnWhileAnAccusedRelayHasNoClient(t *testing.T) {
	check, startedAt := newTestAddressCheck(""), time.Now()
	check.attachedAddress = currentAddress
	check.recordResult(currentAddress, os.ErrPermission)
	reviewAddress := func(elapsed time.Duration, hasRoute, isSupported bool) error {
		snapshot := &view.Snapshot{
			Parameters: &apiv1.Parameters{EpochMs: time.Minute.Milliseconds()}, Relay: &apiv1.Relay{OpenCaseId: 1},
			Cases: map[protocol.CaseID]*apiv1.Case{1: {IsConfirmed: isSupported}},
		}
		if hasRoute {
			snapshot.Routes = map[protocol.StreamID]*apiv1.StreamRoute{1: {}}
		}
		check.reviewStoredAddress(startedAt.Add(elapsed), snapshot)
		return check.getErrorAt(currentAddress)
	}
	require.NoError(t, reviewAddress(0, true, false), "flags alone")
	require.NoError(t, reviewAddress(0, false, true), "no stream, and so no client")
	require.Error(t, reviewAddress(0, true, true))
	require.Error(t, reviewAddress(rules.ConfirmationEpochs*time.Minute, false, false))
	require.NoError(t, reviewAddress(5*time.Minute, false, false), "the retry")
	require.Error(t, reviewAddress(6*time.Minute, true, true))
	check.recordClient()
	require.NoError(t, reviewAddress(6*time.Minute, true, true))
}

func TestDaemonThatLostItsConfirmedAddressToAnotherIsNotRegistered(t *testing.T) {
	key, logger := identity.GenerateKey(), slog.New(slog.DiscardHandler)
	listener, err := relay.Listen(relay.ListenerConfig{Key: key, Address: "127.0.0.1:0", Logger: logger})
	require.NoError(t, err)
	defer listener.Close()
	record := &apiv1.Relay{NodeKey: key.Public().Bytes(), Address: listener.Addr().String()}
	current, former := newAddressCheck(Config{Listener: listener, Logger: logger}), newTestAddressCheck("")
	go func() { _, _ = current.Accept() }() // It answers probes until the listener closes.
	current.recordResult(record.Address, nil)
	former.recordResult(record.Address, nil)
	require.NoError(t, current.checkRegistration(t.Context(), record))
	require.Eventually(t, func() bool { return errors.Is(former.checkRegistration(t.Context(), record), errOtherReplica) }, time.Minute, time.Millisecond)
}
