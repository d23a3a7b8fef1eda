package datapath_test

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/streamjury/streamjury/internal/testsupport/binarytest"
)

func TestSubscribeCommandReleasesItsTicketOnClosedPipe(t *testing.T) {
	t.Parallel()
	binary, tokenFile := binarytest.Build(t), filepath.Join(t.TempDir(), "token")
	n := newNetwork(t, networkOptions{epochLength: 10 * time.Minute, maxTicketsPerAccount: 1})
	request := n.newRequest()
	require.NoError(t, os.WriteFile(tokenFile, []byte(request.Token), 0o600))
	publishQuote := func(subject string) {
		_, err := n.publisher.PublishWithSubject(n.ctx, n.stream, subject, []byte("101.5"))
		require.NoError(t, err)
		n.publishedCount++
		n.publishToAllRelays(0, 0)
	}
	publishQuote("eq.AAPL")

	command := exec.CommandContext(n.ctx, binary, "subscribe", request.Source.String(), "--token-file", tokenFile,
		"--latest", "--subject", "eq.*", "--with-subjects", "--live-backup", "--websocket")
	pipe, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(pipe)
	require.True(t, lines.Scan())
	require.Equal(t, "eq.AAPL 101.5", lines.Text())
	publishQuote("fx.EUR")
	publishQuote("eq.MSFT")
	require.True(t, lines.Scan())
	require.Equal(t, "eq.MSFT 101.5", lines.Text())

	require.NoError(t, pipe.Close())
	publishQuote("eq.IBM")
	require.NoError(t, command.Wait())
	n.subscribeWith(request)
}
