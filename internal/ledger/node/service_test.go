package node

import (
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
)

func TestTrustedKeyListsWhileSharedScanSlotsAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := newScanSlots()
		for range maxConcurrentScans {
			_, err := slots.acquire(t.Context(), quotaHolder{})
			require.NoError(t, err)
		}
		_, err := slots.acquire(t.Context(), quotaHolder{})
		require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
		_, err = slots.acquire(t.Context(), quotaHolder{class: trustedSigner})
		require.NoError(t, err)
	})
}

func TestAnonymousQueriesTakeNoSlotOfAFundedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for slotCount, slots := range map[int]querySlots{maxConcurrentScans: newScanSlots(), maxConcurrentArchiveQueries: newArchiveSlots()} {
			for _, class := range []signerClass{smallAccount, fundedSigner, trustedSigner} {
				for range slotCount {
					_, err := slots.acquire(t.Context(), quotaHolder{class: class})
					require.NoError(t, err, "%s calls of class %d", slots.kind, class)
				}
				_, err := slots.acquire(t.Context(), quotaHolder{class: class})
				require.Equal(t, connect.CodeResourceExhausted, connect.CodeOf(err))
			}
		}
	})
}
