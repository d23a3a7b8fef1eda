package publisher

import (
	"context"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/protocol/wire"
	"github.com/streamjury/streamjury/internal/stream/publishercore"
	"github.com/streamjury/streamjury/internal/stream/relayclient"
)

// maxProofDials bounds the connections to one relay when many streams stop at once.
const maxProofDials = 4

// sendConfirmedProof uses a connection of its own, because the stream has left the link.
func (l *link) sendConfirmedProof(id StreamID, proof wire.HeadProof) error {
	p := l.publisher
	ctx, cancel := context.WithTimeout(p.lifetime, publishercore.ProgressTimeout)
	defer cancel()
	if err := l.proofDials.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.proofDials.Release(1)
	connection, err := relayclient.Dial(ctx, p.config.Dial, l.endpoint, p.certificate)
	if err != nil {
		return err
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	if err = connection.WriteControl(wire.TypeProofExchange, &apiv1.ProofExchange{StreamId: uint32(id), HeadProofs: [][]byte{proof}}); err == nil {
		_, err = connection.ReadFrame()
	}
	return err
}

func (s *stream) broadcastConfirmedProofLocked(proof wire.HeadProof) {
	for _, target := range s.links {
		s.publisher.proofSenders.Go(func() {
			if err := target.sendConfirmedProof(s.id, proof); err != nil {
				s.publisher.config.Logger.Debug("cannot send the last confirmed batch's proof", "stream", s.name, "relay", target.relayID, "error", err)
			}
		})
	}
}
