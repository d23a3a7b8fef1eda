package cli

import (
	"fmt"
	"iter"
	"time"

	"github.com/streamjury/streamjury/internal/cli/output"
)

func describeAll[Item any](items []Item, describe func(Item) output.Record) []output.Record {
	records := make([]output.Record, len(items))
	for index, item := range items {
		records[index] = describe(item)
	}
	return records
}

func (s *session) getFormat() output.Format {
	if s.JSON {
		return output.JSON
	}
	return output.Text
}

func (s *session) printRecord(record output.Record) error {
	return output.WriteRecord(s.streams.Output, s.getFormat(), record)
}

// printValue prints a bare value for use in a shell substitution, or an object with one field for --json.
func (s *session) printValue(name string, value any) error {
	if s.JSON {
		return s.printRecord(output.NewRecord(name, value))
	}
	_, err := fmt.Fprintln(s.streams.Output, value)
	return err
}

// listFlags belong to each command that prints a list.
type listFlags struct {
	CSV bool `help:"Print the list as CSV."`
}

func (f listFlags) printList(s *session, records iter.Seq2[output.Record, error]) error {
	format := s.getFormat()
	if f.CSV && s.JSON {
		return newUsageError("--csv and --json exclude each other")
	} else if f.CSV {
		format = output.CSV
	}
	return output.WriteList(s.streams.Output, format, records)
}

// newProgressReporter returns a function that prints to standard error at most once a second, after the first second.
func (s *session) newProgressReporter() func(format string, arguments ...any) {
	reportedAt := time.Now()
	return func(format string, arguments ...any) {
		if time.Since(reportedAt) >= time.Second {
			reportedAt = time.Now()
			fmt.Fprintf(s.streams.Error, format+"\n", arguments...)
		}
	}
}
