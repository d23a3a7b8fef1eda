package relay_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/stream/relay"
)

func TestRelayWithAnOutdatedRunFileIsNoWitness(t *testing.T) {
	for name, test := range map[string]struct{ isRebooted, precedesStream, restartsTwice bool }{
		"restored file":                           {},
		"restored host":                           {isRebooted: true},
		"second restart":                          {restartsTwice: true},
		"image before the stream":                 {precedesStream: true},
		"image before the stream, second restart": {precedesStream: true, restartsTwice: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newStoringFixture(t)
			publisher := f.startPublisher(0)
			publisher.publishStored(publisher.run.SignRunEnd(time.Now()))
			outdated, err := os.ReadFile(f.configs[0].RunFile)
			require.NoError(t, err)
			cachedRoutes := []*apiv1.StreamRoute{f.route}
			if test.precedesStream {
				outdated, cachedRoutes = []byte(`{"format_version": 1, "streams": {}}`), nil
			}
			successor, _ := f.attachRun(0, publisher.run.StartNextRun(false))
			successor.publishStored(successor.run.SignClaim(time.Now()))
			f.restartRelayAfter(func(config relay.Config) (err error) {
				if test.isRebooted {
					err = os.Remove(config.RunDigestPath)
				}
				return errors.Join(err, os.WriteFile(config.RunFile, outdated, 0o600))
			})
			if f.servers[0].SetCachedRoutes(cachedRoutes); test.restartsTwice {
				f.restartRelayAfter(func(relay.Config) error { return nil })
			}
			f.updateRoute(func(*apiv1.StreamRoute) {})

			state := f.readState()
			require.False(t, state.GetWitness())
			require.True(t, state.GetMayHaveForgotten())
			require.True(t, f.closeStream().IsHeadUncertain)
			require.Empty(t, f.readState().GetHeadProof(), "after a move this proof would exclude a takeover")
		})
	}
}

func TestCrashDuringAWriteLeavesAWitness(t *testing.T) {
	f := newStoringFixture(t)
	publisher := f.startPublisher(0)
	publisher.publishStored(publisher.run.SignRunEnd(time.Now()))
	f.restartRelayAfter(func(config relay.Config) error {
		require.Panics(t, func() { _ = relay.WriteWithRunDigest(config.RunDigestPath, nil, func() error { panic("crash") }) })
		return nil
	})
	f.updateRoute(func(*apiv1.StreamRoute) {})
	require.True(t, f.readState().GetWitness())
}
