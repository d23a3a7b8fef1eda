package issuer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/protocol/identity"
)

func TestOneSourceCannotExhaustTheRequestRate(t *testing.T) {
	for _, addressFormat := range []string{"192.0.2.1:%d", "[2001:db8::%x]:1"} {
		synctest.Test(t, func(t *testing.T) {
			handler := new(Issuer).NewHandler()
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil)
			isAdmitted := func(address string) bool {
				recorder := httptest.NewRecorder()
				request.RemoteAddr = address
				handler.ServeHTTP(recorder, request)
				return recorder.Code != http.StatusTooManyRequests
			}
			for index := range maxRequestRate {
				isAdmitted(fmt.Sprintf(addressFormat, index))
			}
			require.False(t, isAdmitted(fmt.Sprintf(addressFormat, maxRequestRate)))
			require.True(t, isAdmitted("192.0.2.2:1"))
		})
	}
}

func TestManySourcesCannotExhaustTheRequestRate(t *testing.T) {
	newSource := func(index int) requestSource {
		return requestSource{prefix: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, byte(index >> 16), byte(index >> 8), byte(index)}), 32)}
	}
	for sourceCount, admitsSubscriber := range map[int]bool{5000: true, 1_000_000: false} {
		limiter, now := newRequestLimiter(), time.Now()
		for index := range 5 * maxRequestRate {
			limiter.admitRequest(newSource(1+index%sourceCount), now)
		}
		require.Equal(t, admitsSubscriber, limiter.admitRequest(newSource(0), now))
		require.True(t, limiter.admitRequest(requestSource{key: identity.PublicKey{1}}, now))
	}
}
