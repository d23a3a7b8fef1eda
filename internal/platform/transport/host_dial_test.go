package transport

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// dialByName answers as the host's name says.
func dialByName(ctx context.Context, _, address string) (net.Conn, error) {
	switch address {
	case "silent:1":
		<-ctx.Done()
		return nil, ctx.Err()
	case "refusing:1":
		return nil, net.ErrClosed
	case "healthy:1":
		socket, _ := net.Pipe()
		return socket, nil
	}
	return nil, io.EOF
}

func dialHost(t *testing.T, resolver *hostResolver) error {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	_, err := resolver.wrapDial(OverlapDials(dialByName))(ctx, "tcp", "host.example:1")
	return err
}

func TestEveryAddressOfAHostIsTried(t *testing.T) {
	for _, test := range []struct {
		addresses []string
		expected  error
	}{
		{[]string{"silent", "refusing", "silent", "healthy"}, nil},
		{[]string{"refusing", "other"}, net.ErrClosed},
		{[]string{"silent", "refusing"}, context.DeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			resolver := newHostResolver(func(context.Context, string) ([]string, error) { return test.addresses, nil })
			require.ErrorIs(t, dialHost(t, resolver), test.expected, "addresses %q", test.addresses)
		})
	}
}

func TestLookupThatOutlastsADialServesTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isSlow atomic.Bool
		isSlow.Store(true)
		resolver := newHostResolver(func(ctx context.Context, _ string) ([]string, error) {
			if !isSlow.Load() {
				return []string{"refusing"}, nil
			}
			time.Sleep(10 * time.Second)
			return []string{"healthy"}, ctx.Err()
		})
		require.ErrorIs(t, dialHost(t, resolver), context.DeadlineExceeded)
		time.Sleep(time.Minute)
		require.NoError(t, dialHost(t, resolver))
		isSlow.Store(false)
		time.Sleep(time.Minute)
		require.ErrorIs(t, dialHost(t, resolver), net.ErrClosed, "a prompt answer replaces the last one")
	})
}
