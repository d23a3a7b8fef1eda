package subscriber

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

func TestReceiptOutlastsAnIssuerOutageWithoutMoreAttempts(t *testing.T) {
	const epochLength = time.Minute
	for name, test := range map[string]struct {
		outageLength                  time.Duration
		isUnavailable, isTokenRefused bool
		expectedAttemptCount          int
	}{
		"no outage":                    {expectedAttemptCount: 1},
		"outage of 1.3 epochs":         {outageLength: epochLength * 13 / 10, expectedAttemptCount: 2},
		"outage past the timeout":      {outageLength: 2 * epochLength, expectedAttemptCount: 1},
		"the issuer stays unavailable": {isUnavailable: true, expectedAttemptCount: maxReceiptAttempts},
		"the issuer refuses a renewal": {isUnavailable: true, isTokenRefused: true, expectedAttemptCount: maxReceiptAttempts},
	} {
		synctest.Test(t, func(t *testing.T) {
			outageEnd := time.Now().Add(test.outageLength)
			var attemptCount int
			var grantCount uint64
			sender := newReceiptSender(func(context.Context, *apiv1.WithholdingReceipt) bool {
				attemptCount++
				return !time.Now().Before(outageEnd) && !test.isUnavailable
			}, func() (uint64, bool) {
				if !time.Now().Before(outageEnd) && !test.isTokenRefused {
					grantCount++
				}
				return grantCount, test.isTokenRefused
			})
			sender.schedule(new(apiv1.WithholdingReceipt), epochLength/4)
			sender.pending.Wait()
			sender.flush(t.Context())
			require.Equal(t, test.expectedAttemptCount, attemptCount, name)
		})
	}
}
