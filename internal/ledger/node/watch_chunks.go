package node

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// sendWatchPart sends a large part in chunks, so that the timeouts of both ends apply to about chunkBytes and not to the
// whole part. Smaller parts would each wait at the responseGate.
func sendWatchPart(ctx context.Context, stream *connect.ServerStream[apiv1.WatchUpdate], part *apiv1.WatchUpdate) error {
	if part.SizeVT() < largeMessageBytes {
		return stream.Send(part)
	}
	for index, chunk := range splitWatchPart(part) {
		var message any = chunk
		if index > 0 {
			message = confirmedMessage{chunk}
		}
		if err := sendWithDeadline(ctx, stream.Conn(), message); err != nil {
			return err
		}
	}
	return nil
}

// splitWatchPart returns messages that merge to part, which it modifies. A message ends with the sponsor or route that
// takes it to chunkBytes.
func splitWatchPart(part *apiv1.WatchUpdate) []*apiv1.WatchUpdate {
	sponsors, routes, continues := part.Sponsors, part.Routes, part.Continues
	part.Sponsors, part.Routes = nil, nil
	chunks, size := []*apiv1.WatchUpdate{part}, part.SizeVT()
	reserveBytes := func(count int) *apiv1.WatchUpdate {
		if size >= chunkBytes {
			chunks[len(chunks)-1].Continues = true
			chunks, size = append(chunks, &apiv1.WatchUpdate{Continues: continues, HasCompactRoutes: part.HasCompactRoutes}), 0
		}
		size += count
		return chunks[len(chunks)-1]
	}
	for _, sponsor := range sponsors {
		chunk := reserveBytes(sponsor.SizeVT())
		chunk.Sponsors = append(chunk.Sponsors, sponsor)
	}
	for _, route := range routes {
		chunk := reserveBytes(route.SizeVT())
		chunk.Routes = append(chunk.Routes, route)
	}
	return chunks
}
