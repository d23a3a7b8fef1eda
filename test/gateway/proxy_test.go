//go:build linux

package gateway_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// startProxy forwards connections to target. After discardTraffic the open ones carry nothing, and new ones work.
func startProxy(t *testing.T, address, target string) (discardTraffic func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	var generation atomic.Int64
	forward := func(destination, source net.Conn, firstGeneration int64) {
		context.AfterFunc(t.Context(), func() { source.Close() })
		for buffer := make([]byte, 32<<10); ; {
			count, err := source.Read(buffer)
			if err != nil || generation.Load() != firstGeneration {
				return
			}
			_, _ = destination.Write(buffer[:count])
		}
	}
	go func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			if outbound, err := net.Dial("tcp", target); err == nil {
				go forward(inbound, outbound, generation.Load())
				go forward(outbound, inbound, generation.Load())
			}
		}
	}()
	return func() { generation.Add(1) }
}
