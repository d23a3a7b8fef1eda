package issuer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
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
