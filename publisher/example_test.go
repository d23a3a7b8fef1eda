package publisher_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/publisher"
)

// Publish one message on the stream "clock" of `streamjury devnet`.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	stream, err := publisher.Connect(ctx, "devnet/genesis.json", "devnet/publisher.key", "clock")
	if err != nil {
		log.Fatal(err)
	}
	if _, err := stream.Publish(ctx, "utc", []byte(time.Now().UTC().String())); err != nil {
		log.Fatal(err)
	}
	if err := stream.Close(); err != nil {
		log.Fatal(err) // The message is not confirmed.
	}
}

// Open takes more options than Connect, and any number of streams.
func ExampleOpen() {
	genesis, err := client.LoadGenesis("devnet/genesis.json")
	if err != nil {
		log.Fatal(err)
	}
	key, err := client.LoadKey("devnet/publisher.key")
	if err != nil {
		log.Fatal(err)
	}
	ledger, err := client.New(client.Config{Genesis: genesis})
	if err != nil {
		log.Fatal(err)
	}
	defer ledger.Close()

	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	opened, err := publisher.Open(ctx, publisher.Config{Ledger: ledger, Key: key, StateDirectory: "publisher-data", StreamNames: []string{"clock"}})
	if err != nil {
		log.Fatal(err)
	}
	defer opened.Close()
	streamID, err := opened.FindStream("clock")
	if err != nil {
		log.Fatal(err)
	}
	sequence, err := opened.Publish(ctx, streamID, []byte(time.Now().String()))
	if err != nil {
		log.Fatal(err)
	}
	if err := opened.Flush(ctx); err != nil {
		log.Fatal(err)
	}
	fmt.Println("the relays confirmed message", sequence)
}
