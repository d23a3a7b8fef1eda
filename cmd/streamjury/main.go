// Command streamjury runs every role of a streamjury network and the commands that administer one.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/streamjury/streamjury/internal/cli"
)

func main() {
	stopSignals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it, and so does a daemon once it has started.
		stopSignals = append(stopSignals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), stopSignals...)
	// The first signal starts a graceful shutdown; a second one gets the default action and ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(cli.Run(ctx, os.Args[1:], cli.Streams{Input: os.Stdin, Output: os.Stdout, Error: os.Stderr}))
}
