//go:build ignore

// Command busy_stream_publisher opens every stream of a key with the default Config. It publishes and confirms a few
// messages on each quiet stream, and then prints how many messages a second Publish accepts on the stream "busy".
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/publisher"
)

const (
	quietPayloadSize = 4000
	busyPayloadSize  = 2000
	measuredDuration = 20 * time.Second
)

func main() {
	quietCount := flag.Int("quiet-streams", 0, "number of streams called quiet-INDEX")
	roundCount := flag.Int("quiet-messages", 0, "messages for each quiet stream")
	offeredRate := flag.Int("rate", 0, "messages a second that are offered to the busy stream")
	flag.Parse()
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	defer cancel()
	ledger := requireValue(client.New(client.Config{Genesis: requireValue(client.LoadGenesis("devnet/genesis.json"))}))
	sender := requireValue(publisher.Open(ctx, publisher.Config{Ledger: ledger, Key: requireValue(client.LoadKey("devnet/publisher.key"))}))
	var quietIDs []publisher.StreamID
	for index := range *quietCount {
		quietIDs = append(quietIDs, requireValue(sender.FindStream(fmt.Sprint("quiet-", index))))
	}
	for range *roundCount {
		for _, id := range quietIDs {
			requireValue(sender.Publish(ctx, id, make([]byte, quietPayloadSize)))
		}
		requireSuccess(sender.Flush(ctx))
	}
	busyID, acceptedCount := requireValue(sender.FindStream("busy")), 0
	requireValue(sender.Publish(ctx, busyID, nil))
	for startedAt := time.Now(); time.Since(startedAt) < measuredDuration; acceptedCount++ {
		time.Sleep(time.Until(startedAt.Add(time.Duration(acceptedCount) * time.Second / time.Duration(*offeredRate))))
		requireValue(sender.Publish(ctx, busyID, make([]byte, busyPayloadSize)))
	}
	requireSuccess(sender.Flush(ctx))
	fmt.Printf("accepted_per_s=%.0f\n", float64(acceptedCount)/measuredDuration.Seconds())
	requireSuccess(sender.Close())
}

func requireValue[Value any](value Value, err error) Value {
	requireSuccess(err)
	return value
}

func requireSuccess(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
