package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/publisher"
)

// maxUnprintedResults bounds how far the input runs ahead of the confirmations.
const maxUnprintedResults = 1 << 15

// lineResult is the publisher's answer to one line.
type lineResult struct {
	lineNumber int
	streamName string
	streamID   publisher.StreamID
	sequence   publisher.Sequence
	err        error
}

// resultLine is one line of the output of publish --json.
type resultLine struct {
	Line         int                `json:"line"`
	Stream       string             `json:"stream,omitempty"`
	Sequence     publisher.Sequence `json:"sequence,omitzero"`
	SequenceText publisher.Sequence `json:"sequence_text,omitzero,string"`
	Error        string             `json:"error,omitempty"`
	// IsUncertain means that subscribers may receive the message despite Error.
	IsUncertain bool `json:"is_uncertain,omitempty"`
}

// lineFailures counts the lines after whose error the command has continued.
type lineFailures struct {
	count int
	first error
}

func (f *lineFailures) addError(lineNumber int, err error) {
	f.count, f.first = f.count+1, cmp.Or(f.first, fmt.Errorf("line %d: %w", lineNumber, err))
}

func (f *lineFailures) getError() error {
	if f.first == nil {
		return nil
	}
	return fmt.Errorf("lines with an error: %d; the first is %w", f.count, f.first)
}

// resultPrinter prints the lines' results in order, each once it is final.
type resultPrinter struct {
	sender  *publisher.Publisher
	results chan lineResult
	task    errgroup.Group
}

func startResultPrinter(ctx context.Context, s *session, sender *publisher.Publisher) *resultPrinter {
	p := &resultPrinter{sender: sender, results: make(chan lineResult, maxUnprintedResults)}
	p.task.Go(func() error {
		var failures lineFailures
		output := bufio.NewWriter(s.streams.Output)
		for result := range p.results {
			line, err := resultLine{Line: result.lineNumber, Stream: result.streamName}, result.err
			if err == nil {
				err = waitForConfirmation(ctx, sender, result, output)
			}
			if err == nil {
				line.Sequence, line.SequenceText = result.sequence, result.sequence
			} else {
				line.Error, line.IsUncertain = err.Error(), errors.Is(err, publisher.ErrUnconfirmed)
				failures.addError(result.lineNumber, err)
			}
			if _ = json.NewEncoder(output).Encode(line); len(p.results) == 0 { //nolint:errchkjson // A closed output must not end the feed.
				_ = output.Flush()
			}
		}
		return failures.getError()
	})
	return p
}

// waitForConfirmation flushes output if it has to wait.
func waitForConfirmation(ctx context.Context, sender *publisher.Publisher, result lineResult, output *bufio.Writer) error {
	nonBlocking, cancel := context.WithCancel(context.WithoutCancel(ctx))
	if cancel(); sender.WaitForConfirmation(nonBlocking, result.streamID, result.sequence) == nil {
		return nil
	}
	_ = output.Flush()
	return sender.WaitForConfirmation(ctx, result.streamID, result.sequence)
}

// addResult returns an error that no later line could avoid.
func (p *resultPrinter) addResult(result lineResult) error {
	if p.results <- result; errors.Is(result.err, context.DeadlineExceeded) || errors.Is(result.err, publisher.ErrSuperseded) && p.sender.IsSuperseded() {
		return result.err
	}
	return nil
}

// finish waits for the remaining results, and returns the first failure.
func (p *resultPrinter) finish() error {
	close(p.results)
	return p.task.Wait()
}
