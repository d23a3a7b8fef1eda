package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/streamjury/streamjury/internal/cli/devnet"
)

type devnetCommand struct {
	Directory    string        `default:"devnet" help:"Directory for keys and data. An existing network in it is resumed, and the flags below then have no effect."`
	DevnetRelays int           `env:"STREAMJURY_DEVNET_RELAYS" default:"8" help:"Number of relays."`
	DevnetEpoch  time.Duration `env:"STREAMJURY_DEVNET_EPOCH" default:"20s" help:"Length of an epoch."`
	DevnetHost   string        `env:"STREAMJURY_DEVNET_HOST" default:"127.0.0.1" help:"IP address to listen on."`
	DevnetPort   int           `env:"STREAMJURY_DEVNET_PORT" default:"7400" help:"First of the consecutive ports to listen on."`
}

const devnetInstructions = `The devnet is ready: %d ledger nodes, %d relays and the sponsor "devnet". Ctrl-C stops it; its state is kept.

  Dashboard       %s
  Browser issuer  %s
  Log             %s

In another terminal:

  export STREAMJURY_CONFIG=%s
  streamjury status
  streamjury stream create clock --pay-per-epoch 500 --funding 100000
  while sleep 1; do date; done | streamjury publish clock &
  streamjury subscribe clock --count 3
  streamjury sponsor statement
`

func (c *devnetCommand) Run(s *session) error {
	return devnet.Run(s.ctx, devnet.Config{
		Directory: c.Directory,
		Layout:    devnet.Layout{RelayCount: c.DevnetRelays, EpochMs: c.DevnetEpoch.Milliseconds(), Host: c.DevnetHost, FirstPort: c.DevnetPort},
		OnCatchUp: func(remainingEpochCount int64) {
			fmt.Fprintf(s.streams.Error, "Settling the %d epochs that remain of the time for which this devnet was stopped.\n", remainingEpochCount)
		},
		OnActivation: func(rulesVersion uint32) {
			fmt.Fprintf(s.streams.Error, "Upgrading this devnet to ledger rules %d, which start when the current epoch ends.\n", rulesVersion)
		},
		OnReady: func(summary devnet.Summary) {
			fmt.Fprintf(s.streams.Output, devnetInstructions,
				devnet.LedgerNodeCount, summary.RelayCount,
				summary.DashboardURL, summary.BrowserIssuerURL, summary.LogPath, quoteForShell(summary.ConfigPath))
		},
	})
}

func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
