package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/nats-io/nats.go"
	"golang.org/x/sync/errgroup"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/subscriber"
)

const (
	latestToken = ".latest."
	// maxLatestRequests may wait, and maxLatestAnswers are answered at once. A further request times out.
	maxLatestRequests = 4096
	maxLatestAnswers  = 64

	subjectHeader = "Streamjury-Subject"
	// endHeader marks the last reply, and has the sequence number after which the live messages follow the values.
	endHeader   = "Streamjury-End"
	errorHeader = "Streamjury-Error"
)

// answerLatestRequests replies to each request with a stream's last values, until ctx ends.
func (n *natsOutput) answerLatestRequests(ctx context.Context, requests <-chan *nats.Msg) {
	var answers errgroup.Group
	answers.SetLimit(maxLatestAnswers)
	defer answers.Wait() //nolint:errcheck // No answer returns an error.
	for {
		select {
		case request := <-requests:
			if n.mayReply(request) {
				answers.Go(func() error { n.answerLatestRequest(ctx, request); return nil })
			}
		case <-ctx.Done():
			return
		}
	}
}

// answerLatestRequest takes the subject PREFIX.latest.NAME or PREFIX.latest.NAME._.SUBJECT.
func (n *natsOutput) answerLatestRequest(ctx context.Context, request *nats.Msg) {
	ctx, cancel := context.WithTimeout(ctx, n.Timeout)
	defer cancel()
	name, subject, err := parseInputSubject(strings.TrimPrefix(request.Subject, n.NATS.Prefix+latestToken))
	selected := n.selectStreams(name)
	selected.StartAtLatest, selected.Subjects = true, []string{subject}
	if err == nil && (len(selected.Sources) == 0 || protocol.IsWildcard(name)) {
		err = fmt.Errorf("the gateway's watchlist has no stream %q", name)
	}
	var watchlist *subscriber.Watchlist
	if err == nil {
		watchlist, err = n.sharedReceiver.StartWatch(selected)
	}
	end := nats.Header{}
	if err == nil {
		defer watchlist.Close()
		err = n.sendLastValues(ctx, watchlist, request.Reply, end)
	}
	if err != nil {
		end.Set(errorHeader, strconv.Quote(err.Error()))
	}
	_ = n.connection.PublishMsg(&nats.Msg{Subject: request.Reply, Header: end}) // Without a reply the request times out.
}

// sendLastValues returns a gap among the values once it has set endHeader.
func (n *natsOutput) sendLastValues(ctx context.Context, watchlist *subscriber.Watchlist, reply string, end nats.Header) (gaps error) {
	for {
		next, err := watchlist.Next(ctx)
		switch next.Kind {
		case subscriber.EventLive:
			end.Set(endHeader, strconv.FormatUint(uint64(next.Cursor), 10))
			return gaps
		case subscriber.EventMessage:
			header := nats.Header{sequenceHeader: {strconv.FormatUint(uint64(next.Sequence), 10)}, subjectHeader: {next.Subject}}
			err = n.connection.PublishMsg(&nats.Msg{Subject: reply, Header: header, Data: next.Payload})
		case subscriber.EventGap:
			gaps = errors.Join(gaps, next.Gap)
		}
		if err = cmp.Or(err, next.Err); err != nil {
			return err
		}
	}
}
