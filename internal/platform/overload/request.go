package overload

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect"
)

// RetryHeader states the retry delay of a refused request, in seconds.
const RetryHeader = "Retry-After"

// LimitRequests makes each request wait in the queue that selectQueue returns, before its body is read. It drops the request
// of a client that has left, and refuses with the Connect code unavailable.
func LimitRequests(handler http.Handler, selectQueue func(*http.Request) (*Queue, Source)) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		queue, source := selectQueue(request)
		err := queue.WaitForTurn(request.Context(), source)
		if err == nil {
			handler.ServeHTTP(writer, request)
			return
		}
		if busy, isBusy := errors.AsType[*BusyError](err); isBusy {
			writer.Header().Set(RetryHeader, strconv.Itoa(int(busy.RetryDelay.Round(time.Second)/time.Second)))
		}
		_ = errorWriter.Write(writer, request, connect.NewError(connect.CodeUnavailable, err)) // It fails only if the client has left.
	})
}

// FindRefusal returns the refusal of LimitHandshakes or LimitRequests that a Connect client's err reports, or nil.
func FindRefusal(err error) *BusyError {
	// Meta writes to a local error, which concurrent callers can share.
	if answer, isConnect := errors.AsType[*connect.Error](err); isConnect && connect.IsWireError(err) {
		if seconds, err := strconv.ParseUint(answer.Meta().Get(RetryHeader), 10, 16); err == nil {
			return &BusyError{min(time.Duration(seconds)*time.Second, MaxRetryDelay)}
		}
	}
	busy, _ := errors.AsType[*BusyError](err)
	return busy
}
