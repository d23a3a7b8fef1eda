package subscriber_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/streamjury/streamjury/subscriber"
)

// Print a stream's messages. The sponsor supplies the URL and the token.
func Example() {
	ctx := context.Background()
	source, err := subscriber.ParseSource(os.Getenv("STREAM_URL"))
	if err != nil {
		log.Fatal(err)
	}
	client := subscriber.NewClient(subscriber.Config{})
	defer client.Close()
	subscription, err := client.Subscribe(ctx, subscriber.Request{Source: source, Token: os.Getenv("STREAM_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	defer subscription.Close()
	for {
		message, err := subscription.Next(ctx)
		if gap, isGap := errors.AsType[*subscriber.GapError](err); isGap {
			log.Print(gap)
			continue
		} else if err != nil {
			log.Fatal(err)
		}
		fmt.Printf("%d %s\n", message.Sequence, message.Payload)
	}
}

// Print the last values and then the messages of every match, new ones included. WATCHLIST_URL ends with "/scores/*".
func ExampleClient_Watch() {
	ctx := context.Background()
	source, err := subscriber.ParseSource(os.Getenv("WATCHLIST_URL"))
	if err != nil {
		log.Fatal(err)
	}
	client := subscriber.NewClient(subscriber.Config{})
	defer client.Close()
	watchlist, err := client.Watch(ctx, subscriber.WatchRequest{
		Request: subscriber.Request{Token: os.Getenv("STREAM_TOKEN"), StartAtLatest: true}, Sources: []subscriber.Source{source},
	})
	if err != nil {
		log.Fatal(err)
	}
	defer watchlist.Close()
	for event, err := watchlist.Next(ctx); err == nil; event, err = watchlist.Next(ctx) {
		switch event.Kind {
		case subscriber.EventMessage:
			fmt.Printf("%s %s %s\n", event.StreamName, event.Subject, event.Payload)
		case subscriber.EventGap:
			log.Print(event.StreamName, ": ", event.Gap)
		case subscriber.EventError:
			log.Print(event.StreamName, ": ", event.Err)
		}
	}
}
