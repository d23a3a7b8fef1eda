package clientbench

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckerAcceptsOnlyWhatWasPublished(t *testing.T) {
	type delivery struct {
		subject string
		payload [payloadSize]byte
	}
	published := load{MessagesPerSecond: 1000, Duration: time.Second}
	for name, alter := range map[string]func([]delivery) []delivery{
		"intact":        slices.Clone[[]delivery],
		"lost":          func(deliveries []delivery) []delivery { return deliveries[:len(deliveries)-1] },
		"repeated":      func(deliveries []delivery) []delivery { return slices.Insert(deliveries, 1, deliveries[0]) },
		"reordered":     func(deliveries []delivery) []delivery { slices.Reverse(deliveries); return deliveries },
		"altered":       func(deliveries []delivery) []delivery { deliveries[7].payload[payloadSize-1]++; return deliveries },
		"other subject": func(deliveries []delivery) []delivery { deliveries[7].subject = "eq"; return deliveries },
	} {
		arrivals, _ := published.drawArrivals()
		deliveries := make([]delivery, len(arrivals))
		var counts [symbolCount]uint32
		for index, next := range arrivals {
			deliveries[index].subject = subjects[next.symbol]
			fillPayload(&deliveries[index].payload, next.symbol, counts[next.symbol])
			counts[next.symbol]++
		}
		ctx, finish := context.WithCancelCause(t.Context())
		checker := newChecker(published, finish)
		for _, next := range alter(deliveries) {
			checker.checkMessage(next.subject, next.payload[:])
		}
		require.Equal(t, name == "intact", errors.Is(context.Cause(ctx), errComplete), name)
	}
}
