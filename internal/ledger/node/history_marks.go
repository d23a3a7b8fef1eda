package node

import (
	"context"
	"net/http"

	"connectrpc.com/connect"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/protocol"
)

// restoredContextKey marks a call whose client last saw an earlier lineage.
type restoredContextKey struct{}

// exchangeHistoryMarks refuses a client that has seen records which this node lacks, and tells every other client how
// far the history has come.
func (s *service) exchangeHistoryMarks(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if path := request.URL.Path; path == apiv1connect.LedgerServiceGetNodeStatusProcedure || path == apiv1connect.LedgerServiceGetGenesisProcedure {
			next.ServeHTTP(writer, request)
			return
		}
		if text := request.Header.Get(rpc.HistoryHeader); text != "" {
			isRestored, err := s.checkHistoryMark(request.Context(), text)
			if err != nil {
				_ = errorWriter.Write(writer, request, err)
				return
			}
			if isRestored {
				request = request.WithContext(context.WithValue(request.Context(), restoredContextKey{}, true))
			}
		}
		next.ServeHTTP(&markingWriter{ResponseWriter: writer, service: s}, request)
	})
}

func (s *service) getHistoryMark() rpc.HistoryMark {
	lineage, checkpoint := s.ledger.summary.Load().lineage, s.ledger.agreedCheckpoint.Load()
	mark := rpc.HistoryMark{
		LineageID: lineage.GetId(), LineageStartedAt: protocol.Timestamp(lineage.GetStartedAtMs()),
		RecordCount: s.ledger.getRecordCount(), CheckpointRecordCount: checkpoint.GetRecordCount(),
	}
	copy(mark.CheckpointRoot[:], checkpoint.GetRootHash())
	return mark
}

// checkHistoryMark accepts a mark that this history contains, and any mark from before an administrator's restore.
func (s *service) checkHistoryMark(ctx context.Context, text string) (isRestored bool, err error) {
	seen, err := rpc.ParseHistoryMark(text)
	if err != nil {
		return false, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := s.requireQuorum(); err != nil {
		return false, err
	}
	if lineage := s.ledger.summary.Load().lineage; lineage.GetFirstRecordIndex() > 0 && lineage.StartedAtMs > int64(seen.LineageStartedAt) {
		return true, nil
	}
	if isContained, _ := s.containsMark(seen); isContained {
		return false, nil
	}
	if err := s.passBarrier(ctx); err != nil {
		return false, err
	}
	if isContained, err := s.containsMark(seen); err != nil {
		return false, newError(connect.CodeUnavailable, "node %d: %w", s.id, err)
	} else if isContained {
		return false, nil
	}
	s.metrics.refusals.WithLabelValues("history_mark").Inc()
	own := s.getHistoryMark()
	return false, newError(connect.CodeDataLoss, "node %d holds %d records of lineage %016x, which do not continue the %d records of lineage %016x that the caller has seen",
		s.id, own.RecordCount, own.LineageID, seen.RecordCount, seen.LineageID)
}

func (s *service) containsMark(seen rpc.HistoryMark) (bool, error) {
	own := s.getHistoryMark()
	if seen.LineageID != own.LineageID || max(seen.RecordCount, seen.CheckpointRecordCount) > own.RecordCount {
		return false, nil
	}
	if seen.CheckpointRecordCount == own.CheckpointRecordCount {
		return seen.CheckpointRoot == own.CheckpointRoot, nil
	}
	rootHash, err := s.ledger.GetHistory().GetRootHash(seen.CheckpointRecordCount)
	return err == nil && rootHash == seen.CheckpointRoot, err
}

// markingWriter sets the header as late as possible, so that the mark covers what the response acknowledges.
type markingWriter struct {
	http.ResponseWriter
	service   *service
	isStarted bool
}

func (w *markingWriter) startResponse() {
	if !w.isStarted && w.service.quorum.isInContact() {
		w.Header().Set(rpc.HistoryHeader, w.service.getHistoryMark().Encode())
	}
	w.isStarted = true
}

func (w *markingWriter) WriteHeader(statusCode int) {
	w.startResponse()
	w.ResponseWriter.WriteHeader(statusCode)
}

func (w *markingWriter) Write(data []byte) (int, error) {
	w.startResponse()
	return w.ResponseWriter.Write(data)
}

func (w *markingWriter) Flush() {
	w.startResponse()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // The next Write reports a broken connection.
}
