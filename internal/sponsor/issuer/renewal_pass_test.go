package issuer

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestRenewalPassNeedsTheServiceKeyAndExpires(t *testing.T) {
	hasher, expiry := newKeyedHasher(identity.GenerateKey()), protocol.Timestamp(0).Add(100*passPeriod+time.Minute)
	pass := hasher.newRenewalPass(expiry)
	require.True(t, hasher.isRenewalPass(pass, expiry.Add(passPeriod)))
	require.False(t, hasher.isRenewalPass(pass, expiry.Add(2*passPeriod)))
	for _, forged := range []string{"", strings.Replace(pass, "101.", "102.", 1), newKeyedHasher(identity.GenerateKey()).newRenewalPass(expiry)} {
		require.False(t, hasher.isRenewalPass(forged, expiry), forged)
	}
}
