package cli

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

// ownStreamsSelector selects any number of the signing sponsor's streams.
type ownStreamsSelector struct {
	sponsorKeyFlag
	Names       []string           `arg:"" optional:"" name:"name" help:"Names of the streams."`
	All         bool               `help:"Select all of the sponsor's open streams, in place of names."`
	PublishedBy identity.PublicKey `placeholder:"PUBLIC_KEY" help:"Select the open streams of this publisher, in place of names."`
}

// findStreamIDs returns the selected open streams, and the named closed ones, which it refuses unless skipsClosed.
func (f ownStreamsSelector) findStreamIDs(s *session, sponsorKey identity.PublicKey, skipsClosed bool) (streamIDs, closedIDs []uint32, _ error) {
	hasPublisher := f.PublishedBy != identity.PublicKey{}
	if (len(f.Names) > 0) == (f.All || hasPublisher) || f.All && hasPublisher {
		return nil, nil, newUsageError("expected exactly one of stream names, --all and --published-by")
	}
	if len(f.Names) == 1 {
		stream, err := sponsorSelector{sponsorKeyFlag: f.sponsorKeyFlag}.findStream(s, f.Names[0])
		return []uint32{stream.GetId()}, nil, err
	}
	streams, err := listStreamsByName(s, sponsorKey)
	if err != nil {
		return nil, nil, err
	}
	isNamed, nameIndex := make(map[string]bool, len(f.Names)), newStreamNameIndex(streams)
	for _, name := range f.Names {
		if name = nameIndex.resolveName(name); streams[name] == nil {
			return nil, nil, fmt.Errorf("%w: stream named %q", client.ErrNotFound, name)
		} else if !skipsClosed && streams[name].Status != apiv1.StreamStatus_STREAM_STATUS_OPEN {
			return nil, nil, transaction.Reject(transaction.WrongState, "stream %q is closed", name)
		}
		isNamed[name] = true
	}
	for stream := range maps.Values(streams) {
		isSelected := f.All || isNamed[stream.Settings.Name] || hasPublisher && bytes.Equal(stream.Settings.PublisherKey, f.PublishedBy[:])
		if isSelected && stream.Status == apiv1.StreamStatus_STREAM_STATUS_OPEN {
			streamIDs = append(streamIDs, stream.Id)
		} else if isNamed[stream.Settings.Name] {
			closedIDs = append(closedIDs, stream.Id)
		}
	}
	slices.Sort(streamIDs)
	return streamIDs, closedIDs, nil
}

// changeStreams submits the action that newAction returns for each batch of the selected streams. It prints a single
// named stream, and otherwise their number as countName.
func (f ownStreamsSelector) changeStreams(s *session, countName string, skipsClosed bool, newAction func(streamIDs []uint32) transaction.Action) error {
	key, err := f.loadSponsorKey()
	if err != nil {
		return err
	}
	streamIDs, closedIDs, err := f.findStreamIDs(s, key.Public(), skipsClosed)
	if err != nil {
		return err
	}
	submittedIDs := slices.Concat(streamIDs, closedIDs) // A repeated closure supersedes a delayed creation of the same name.
	submitBatch := func(ids []uint32) ([]uint64, error) { return s.submit(key, newAction(ids)) }
	if err := submitBatches(s, submittedIDs, "changed", submitBatch); err != nil {
		return err
	}
	if len(f.Names) == 1 {
		return s.printChangedStream(streamIDs[0])
	}
	return s.printRecord(output.NewRecord(countName, len(streamIDs)))
}

type streamCloseCommand struct{ ownStreamsSelector }

func (c *streamCloseCommand) Run(s *session) error {
	return c.changeStreams(s, "closed_count", true, func(streamIDs []uint32) transaction.Action {
		if len(c.Names) == 1 { // Rules 1 accept this action too.
			return &apiv1.CloseStream{StreamId: streamIDs[0]}
		}
		return &apiv1.CloseStreams{StreamIds: streamIDs}
	})
}

type streamUpdateCommand struct {
	ownStreamsSelector
	PayPerEpoch          *uint64            `placeholder:"AMOUNT" help:"New pay, from the next epoch on."`
	RelayCount           *uint32            `placeholder:"COUNT" help:"New number of relays, from the next epoch on."`
	DeadlineMs           *uint32            `placeholder:"MILLISECONDS" help:"New deadline."`
	DeclaredMessagesPerS *uint32            `name:"declared-messages-per-s" placeholder:"RATE" help:"New declared rate; 0 declares none."`
	MaxOffline           *time.Duration     `placeholder:"DURATION" help:"New time for which a publisher confirms without the ledger."`
	Publisher            identity.PublicKey `placeholder:"PUBLIC_KEY" help:"New publisher. Each relay refuses the old key once it learns of the change."`
}

func (c *streamUpdateCommand) Run(s *session) error {
	template := &apiv1.StreamUpdate{PayPerEpoch: c.PayPerEpoch, RelayCount: c.RelayCount, DeclaredMessagesPerS: c.DeclaredMessagesPerS}
	if c.DeadlineMs != nil {
		template.DeadlineMs = new(int64(*c.DeadlineMs))
	}
	if c.MaxOffline != nil {
		template.MaxOfflineMs = new(c.MaxOffline.Milliseconds())
	}
	if c.Publisher != (identity.PublicKey{}) {
		template.PublisherKey = c.Publisher.Bytes()
	}
	if template.SizeVT() == 0 {
		return newUsageError("expected at least one of --pay-per-epoch, --relay-count, --deadline-ms, --declared-messages-per-s, --max-offline and --publisher")
	}
	return c.changeStreams(s, "updated_count", false, func(streamIDs []uint32) transaction.Action {
		updates := make([]*apiv1.StreamUpdate, len(streamIDs))
		for index, streamID := range streamIDs {
			updates[index] = template.CloneVT()
			updates[index].StreamId = streamID
		}
		return &apiv1.UpdateStreams{Updates: updates}
	})
}
