package netfault

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// startReader returns a channel that receives all of connection's data once its peer has closed it.
func startReader(connection net.Conn) chan string {
	received := make(chan string, 1)
	go func() {
		data, _ := io.ReadAll(connection)
		received <- string(data)
	}()
	return received
}

func writeText(t *testing.T, connection net.Conn, text string) {
	_, err := io.WriteString(connection, text)
	require.NoError(t, err)
}

func TestBlockedLinkHoldsDataAndTheCloseUntilEveryBlockHeals(t *testing.T) {
	for _, isOutbound := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			link := new(Link)
			sender, receiver := net.Pipe()
			if isOutbound {
				sender = WrapSocket(sender, link, nil)
			} else {
				receiver = WrapSocket(receiver, nil, link)
			}
			received := startReader(receiver)
			writeText(t, sender, "before")
			synctest.Wait()
			healFirst, healSecond := link.Block(), link.Block()
			writeText(t, sender, " during")
			require.NoError(t, sender.Close())
			healFirst()
			time.Sleep(time.Hour)
			require.Empty(t, received)
			healSecond()
			require.Equal(t, "before during", <-received)
		})
	}
}

func TestDialAbandonedDuringABlockReleasesItsSocket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := new(Link)
		defer link.Block()()
		socket, peer := net.Pipe()
		connection := WrapSocket(socket, link, nil)
		writeText(t, connection, "hello")
		require.NoError(t, connection.Close())
		require.Empty(t, <-startReader(peer))
	})
}

func TestHalfOpenConnectionHidesDataAndEitherClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket, peer := net.Pipe()
		connection, received := WrapSocket(socket, nil, nil), startReader(peer)
		connection.MakeHalfOpen()
		writeText(t, connection, "lost")
		require.NoError(t, connection.Close())
		time.Sleep(time.Hour)
		require.Empty(t, received)
		require.NoError(t, peer.Close())
		require.Empty(t, <-received)
		synctest.Wait()
		_, err := socket.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.ErrClosedPipe, "the socket is released once both ends have closed")

		socket, peer = net.Pipe()
		connection = WrapSocket(socket, nil, nil)
		connection.MakeHalfOpen()
		go func() { _, _ = io.WriteString(peer, "lost"); _ = peer.Close() }()
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Hour)))
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}
