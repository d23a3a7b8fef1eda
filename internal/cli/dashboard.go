package cli

import (
	"fmt"

	"github.com/streamjury/streamjury/internal/cli/dashboard"
)

type dashboardCommand struct {
	Listen string `default:"127.0.0.1:7480" help:"Address to bind. The dashboard has no login and serves plain HTTP."`
}

func (c *dashboardCommand) Run(s *session) error {
	if c.Listen == "" {
		return newUsageError("--listen is empty, expected HOST:PORT")
	}
	ledger, err := s.connect()
	if err != nil {
		return err
	}
	listener, err := listenOn("listen", c.Listen)
	if err != nil {
		return err
	}
	logger, drainLog := s.detachDaemon()
	defer drainLog()
	fmt.Fprintf(s.streams.Output, "The dashboard is at http://%s\n", listener.Addr())
	return dashboard.Run(s.ctx, dashboard.Config{Client: ledger, Listener: listener, Logger: logger})
}
