package node

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A node without a majority may still be replaying its log.
func TestArchiveIsNotMatchedBeforeTheBarrier(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, runService(newIsolatedConfig(t), func(api *service, _ *server) error {
			require.ErrorContains(t, api.waitForArchive(t.Context()), "waits for its peers")
			return nil
		}))
	})
}
