package main

import (
	"context"
	"os"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/takeover"
)

type dropCommand struct {
	Relay     uint32  `arg:"" help:"ID of the relay."`
	Percent   float64 `default:"30" help:"Share of the messages that the relay drops, at random and without declaring it."`
	Directory string  `default:"devnet" help:"Directory of the running devnet."`
}

func (c *dropCommand) Run(ctx context.Context) error {
	return takeover.Run(ctx, takeover.Config{Directory: c.Directory, RelayID: protocol.RelayID(c.Relay), DropPercent: c.Percent, Output: os.Stdout})
}
