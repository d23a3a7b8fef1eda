package view

import (
	"context"
	"errors"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
)

// StreamList is one immutable reading of a sponsor's open streams. It has their reported traffic, which a watch omits.
type StreamList struct {
	Streams []*apiv1.Stream
	readAt  time.Time
}

// ListOwnStreams returns the streams of GetOwnSponsor. It queries the ledger unless a reading is younger than maxAge, so
// an issuer uses those of a sentinel in its process.
func (v *View) ListOwnStreams(ctx context.Context, maxAge time.Duration) (*StreamList, error) {
	if list := v.streamList.Load(); list != nil && time.Since(list.readAt) < maxAge {
		return list, nil
	}
	sponsor, list := v.GetSnapshot().GetOwnSponsor(), &StreamList{readAt: time.Now()}
	if sponsor == nil {
		return nil, errors.New("no sponsor has the view's key")
	}
	request := &apiv1.ListStreamsRequest{SponsorId: sponsor.GetId(), Status: apiv1.StreamStatus_STREAM_STATUS_OPEN, Page: &apiv1.Page{Size: rpc.MaxPageSize}}
	for page, err := range client.IteratePages(ctx, v.config.Client.ListStreams, request) {
		if err != nil {
			return nil, err
		}
		list.Streams = append(list.Streams, page.GetStreams()...)
	}
	v.streamList.Store(list)
	return list, nil
}
