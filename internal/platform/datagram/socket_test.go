package datagram_test

import (
	"net"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/platform/datagram"
)

func TestSocketAnswersEachAddressFamily(t *testing.T) {
	for _, hosts := range [][2]string{{"127.0.0.1", "127.0.0.1"}, {"", "127.0.0.1"}, {"", "::1"}} {
		socket, err := datagram.Listen(hosts[0] + ":0")
		require.NoError(t, err)
		defer socket.Close()
		port := socket.(interface{ LocalAddr() net.Addr }).LocalAddr().(*net.UDPAddr).Port
		client, err := net.Dial("udp", net.JoinHostPort(hosts[1], strconv.Itoa(port)))
		if err != nil && hosts[1] == "::1" {
			t.Skip("the host has no IPv6")
		}
		require.NoError(t, err)
		defer client.Close()
		_, err = client.Write([]byte("hello"))
		require.NoError(t, err)
		buffer := make([]byte, 16)
		_, address, err := socket.ReadFromUDPAddrPort(buffer)
		require.NoError(t, err)
		_, err = socket.WriteToUDPAddrPort([]byte("offer"), address)
		require.NoError(t, err)
		size, err := client.Read(buffer)
		require.NoError(t, err)
		require.Equal(t, "offer", string(buffer[:size]))
	}
}
