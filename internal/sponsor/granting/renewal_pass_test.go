package granting

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestRenewalPassNeedsTheServiceKeyAndExpires(t *testing.T) {
	hasher, expiry := NewHasher(identity.GenerateKey()), protocol.Timestamp(0).Add(100*passPeriod+time.Minute)
	pass := hasher.NewRenewalPass(expiry)
	require.True(t, hasher.IsRenewalPass(pass, expiry.Add(passPeriod)))
	require.False(t, hasher.IsRenewalPass(pass, expiry.Add(2*passPeriod)))
	for _, forged := range []string{"", strings.Replace(pass, "101.", "102.", 1), NewHasher(identity.GenerateKey()).NewRenewalPass(expiry)} {
		require.False(t, hasher.IsRenewalPass(forged, expiry), forged)
	}
}
