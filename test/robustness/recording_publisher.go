package main

import (
	"bufio"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/publisher"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// publisherCommand makes this program a publisher that uses the Go API, and records what that returns. Unlike the exit code of
// `streamjury publish`, the record shows which messages a killed or replaced publisher saw confirmed.
const publisherCommand = "recording-publisher"

// publisherRecord has a line "published SEQUENCE UNIX_NS" for each message, and "confirmed COUNT 0" after each confirmation.
type publisherRecord struct {
	mutex          sync.Mutex
	output         *bufio.Writer
	publishedCount int
}

func (p *publisherRecord) addMessage(sequence publisher.Sequence, at time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.publishedCount++
	fmt.Fprintln(p.output, "published", uint64(sequence), at.UnixNano())
}

// recordConfirmation calls confirm, which must cover every earlier message.
func (p *publisherRecord) recordConfirmation(confirm func() error) error {
	p.mutex.Lock()
	count := p.publishedCount
	p.mutex.Unlock()
	err := confirm()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		fmt.Fprintln(p.output, "confirmed", count, 0)
	}
	return errors.Join(err, p.output.Flush())
}

// readPublisherRecord ignores a line that a kill has truncated.
func readPublisherRecord(path string, startTime time.Time, run *history.RecordedRun) error {
	content, err := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		var kind string
		var value, unixNanos int64
		if _, err := fmt.Sscan(line, &kind, &value, &unixNanos); err != nil || !strings.HasSuffix(line, "\n") {
			break
		} else if kind == "confirmed" {
			run.ConfirmedCount = max(run.ConfirmedCount, int(value))
		} else {
			run.Messages = append(run.Messages, history.PublishedMessage{At: time.Unix(0, unixNanos).Sub(startTime), Sequence: uint64(value)})
		}
	}
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// runRecordingPublisher publishes until its input ends or Publish fails, and then closes.
func runRecordingPublisher(arguments []string) error {
	flags := flag.NewFlagSet(publisherCommand, flag.ExitOnError)
	name, seed, recordPath := flags.String("stream", "", ""), flags.String("key-seed", "", ""), flags.String("record", "", "")
	run, rate, budget := flags.Int("run", 0, ""), flags.Float64("rate", 0, ""), flags.Duration("latency-budget", 0, "")
	stateDirectory := flags.String("data-directory", "", "")
	_ = flags.Parse(arguments) // It exits on an error.
	genesis, genesisErr := client.LoadGenesis("genesis.json")
	file, fileErr := os.Create(*recordPath)
	if err := errors.Join(genesisErr, fileErr); err != nil {
		return err
	}
	ledger, err := client.New(client.Config{Genesis: genesis})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	sender, err := publisher.Open(ctx, publisher.Config{
		Ledger: ledger, Key: deriveKey(*seed), StateDirectory: *stateDirectory, StreamNames: []string{*name}, LatencyBudget: *budget,
	})
	if err != nil {
		return err
	}
	record := &publisherRecord{output: bufio.NewWriter(file)}
	go func() {
		for sleepFor(ctx, time.Duration(rand.ExpFloat64()*float64(time.Second))) {
			_ = record.recordConfirmation(func() error { return sender.Flush(ctx) }) // Close reports a lasting failure.
		}
	}()
	id, err := sender.FindStream(*name)
	for line, dueAt := 0, time.Now(); err == nil && sleepFor(ctx, time.Until(dueAt)); line++ {
		var sequence publisher.Sequence
		at := time.Now()
		if sequence, err = sender.Publish(ctx, id, []byte(formatPayload(*name, *run, line))); err == nil {
			record.addMessage(sequence, at)
		}
		if dueAt = dueAt.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second))); rand.Float64()**rate < 0.3 {
			dueAt = time.Now().Add(rand.N(time.Second)) // No later message ends the hold of the last one.
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, record.recordConfirmation(sender.Close))
}
