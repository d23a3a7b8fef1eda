//go:build ignore

// This program publishes one message on the stream "idle", then 4 MB on the stream "busy", and one more on "idle" when its input ends.
package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"os"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/publisher"
)

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	ctx := context.Background()
	ledger := requireValue(client.New(client.Config{Genesis: requireValue(client.LoadGenesis("devnet/genesis.json"))}))
	sender := requireValue(publisher.Open(ctx, publisher.Config{Ledger: ledger, Key: requireValue(client.LoadKey("devnet/publisher.key"))}))
	idle, busy := requireValue(sender.FindStream("idle")), requireValue(sender.FindStream("busy"))
	requireValue(sender.Publish(ctx, idle, []byte("first")))
	requireValue(0, sender.Flush(ctx))
	for range 1000 {
		requireValue(sender.Publish(ctx, busy, make([]byte, 4000)))
	}
	fmt.Println("the burst is queued")
	requireValue(io.ReadAll(os.Stdin))
	requireValue(0, sender.Flush(ctx))
	requireValue(sender.Publish(ctx, idle, []byte("last")))
	requireValue(0, sender.Close())
}
