package cli

import (
	"context"
	"iter"

	"google.golang.org/protobuf/proto"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
)

// query calls a method of the ledger client within the session's timeout.
func query[Argument, Result any](
	s *session, method func(*client.Client, context.Context, Argument) (Result, error), argument Argument,
) (result Result, err error) {
	ledger, err := s.connect()
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
	defer cancel()
	return method(ledger, ctx, argument)
}

func (s *session) getNetwork() (*apiv1.Network, error) {
	return query(s, func(ledger *client.Client, ctx context.Context, _ struct{}) (*apiv1.Network, error) {
		return ledger.GetNetwork(ctx)
	}, struct{}{})
}

type pagedRequest interface {
	proto.Message
	GetPage() *apiv1.Page
}

type pagedResponse interface{ GetNextPageToken() string }

// listPages yields each page, and ends after the first error. It requests a page while the caller prints the previous
// one. The timeout applies to each page.
func listPages[Request pagedRequest, Response pagedResponse](
	s *session, method func(*client.Client, context.Context, Request) (Response, error), request Request,
) iter.Seq2[Response, error] {
	type result struct {
		page Response
		err  error
	}
	return func(yield func(Response, error) bool) {
		ledger, err := s.connect()
		if err != nil {
			yield(*new(Response), err)
			return
		}
		ctx, cancel := context.WithCancel(s.ctx)
		results := make(chan result)
		go func() {
			defer close(results)
			for page, err := range client.IteratePages(ctx, func(ctx context.Context, request Request) (Response, error) {
				ctx, cancel := context.WithTimeout(ctx, s.Timeout)
				defer cancel()
				return method(ledger, ctx, request)
			}, request) {
				results <- result{page, err}
			}
		}()
		defer cancel()
		continues := true
		for next := range results { // After a cancellation this receives at most one page and an error.
			if continues = continues && yield(next.page, next.err); !continues {
				cancel()
			}
		}
	}
}

// listItems yields each item of listPages.
func listItems[Request pagedRequest, Response pagedResponse, Item any](
	s *session, method func(*client.Client, context.Context, Request) (Response, error), request Request, getItems func(Response) []*Item,
) iter.Seq2[*Item, error] {
	return expandItems(listPages(s, method, request), getItems)
}

// maxConcurrentSources is the number of queries of the history that a node answers at once.
const maxConcurrentSources = 8

// concatenateItems yields the items of each source in order, and ends after the first error. It starts the next sources
// early, each up to its first item, so the session must be connected.
func concatenateItems[Source, Item any](sources []Source, listSource func(Source) iter.Seq2[Item, error]) iter.Seq2[Item, error] {
	type result struct {
		item Item
		err  error
	}
	return func(yield func(Item, error) bool) {
		stopped := make(chan struct{})
		defer close(stopped)
		sendItems := func(source Source, results chan<- result) {
			defer close(results)
			for item, err := range listSource(source) {
				select {
				case results <- result{item, err}:
				case <-stopped:
					return
				}
			}
		}
		var started []chan result
		for remaining := sources; len(remaining)+len(started) > 0; started = started[1:] {
			for ; len(remaining) > 0 && len(started) < maxConcurrentSources; remaining = remaining[1:] {
				started = append(started, make(chan result))
				go sendItems(remaining[0], started[len(started)-1])
			}
			for next := range started[0] {
				if !yield(next.item, next.err) || next.err != nil {
					return
				}
			}
		}
	}
}

// expandItems yields the parts of each item, and ends after the first error.
func expandItems[Item, Part any](items iter.Seq2[Item, error], getParts func(Item) []Part) iter.Seq2[Part, error] {
	return func(yield func(Part, error) bool) {
		for item, err := range items {
			if err != nil {
				yield(*new(Part), err)
				return
			}
			for _, part := range getParts(item) {
				if !yield(part, nil) {
					return
				}
			}
		}
	}
}

// listRecords yields the description of each item of listItems.
func listRecords[Request pagedRequest, Response pagedResponse, Item any](
	s *session, method func(*client.Client, context.Context, Request) (Response, error), request Request,
	getItems func(Response) []*Item, describe func(*Item) output.Record,
) iter.Seq2[output.Record, error] {
	return func(yield func(output.Record, error) bool) {
		for item, err := range listItems(s, method, request, getItems) {
			if err != nil {
				yield(nil, err)
			} else if !yield(describe(item), nil) {
				return
			}
		}
	}
}
