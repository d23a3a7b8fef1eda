package client_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/transaction"
)

var errNoQuorum = connect.NewError(connect.CodeUnavailable, errors.New("no quorum"))

// fakeNode answers with the functions that a test sets.
type fakeNode struct {
	apiv1connect.UnimplementedLedgerServiceHandler
	submit  func(context.Context, *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error)
	watch   func(context.Context, *apiv1.WatchRequest, *connect.ServerStream[apiv1.WatchUpdate]) error
	export  func(*connect.ServerStream[apiv1.FileChunk]) error
	relay   *apiv1.Relay
	sponsor *apiv1.Sponsor
	// getAccount returns a balance.
	getAccount func(context.Context) (uint64, error)
	// getNetwork may be nil.
	getNetwork func(context.Context) error
	// hasNoMethods makes the node answer as an earlier release does to a method that it lacks.
	hasNoMethods bool
	isSilent     bool
	// isSlow makes the node respond through a slowResponseWriter.
	isSlow bool
	// pingInterval is the idle time before an HTTP/2 ping; 0 for none.
	pingInterval time.Duration
}

func (n fakeNode) Submit(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	return n.submit(ctx, request)
}

func (n fakeNode) Watch(ctx context.Context, request *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
	return n.watch(ctx, request, stream)
}

func (n fakeNode) GetNetwork(ctx context.Context, request *apiv1.GetNetworkRequest) (*apiv1.Network, error) {
	if n.getNetwork == nil {
		return n.UnimplementedLedgerServiceHandler.GetNetwork(ctx, request)
	}
	return new(apiv1.Network), n.getNetwork(ctx)
}

func (n fakeNode) GetAccount(ctx context.Context, _ *apiv1.GetAccountRequest) (*apiv1.Account, error) {
	balance, err := n.getAccount(ctx)
	return &apiv1.Account{Balance: balance}, err
}

func (n fakeNode) GetRelay(ctx context.Context, request *apiv1.GetRelayRequest) (*apiv1.Relay, error) {
	if n.relay == nil {
		return n.UnimplementedLedgerServiceHandler.GetRelay(ctx, request)
	}
	return n.relay, nil
}

func (n fakeNode) GetSponsor(context.Context, *apiv1.GetSponsorRequest) (*apiv1.Sponsor, error) {
	return n.sponsor, nil
}

func (n fakeNode) Export(_ context.Context, _ *apiv1.ExportRequest, stream *connect.ServerStream[apiv1.FileChunk]) error {
	return n.export(stream)
}

// newClient returns a client that tries the first node first.
func newClient(t *testing.T, nodes ...fakeNode) *client.Client {
	return newClientWithDial(t, nil, nodes...)
}

func newClientWithDial(t *testing.T, dial transport.DialFunc, nodes ...fakeNode) *client.Client {
	initial := &apiv1.Genesis{Parameters: genesis.NewParameters(time.Minute)}
	for index, node := range nodes {
		key := client.GenerateKey()
		certificate, err := transport.NewCertificate(key)
		require.NoError(t, err)
		_, handler := apiv1connect.NewLedgerServiceHandler(node)
		if node.hasNoMethods {
			handler = http.NotFoundHandler()
		} else if node.isSilent {
			handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
		} else if next := handler; node.isSlow {
			handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				next.ServeHTTP(slowResponseWriter{writer}, request)
			})
		}
		server := httptest.NewUnstartedServer(handler)
		server.EnableHTTP2, server.TLS = true, transport.NewServerConfig(certificate)
		server.Config.HTTP2 = &http.HTTP2Config{SendPingTimeout: node.pingInterval, PingTimeout: time.Hour}
		server.StartTLS()
		t.Cleanup(server.Close)
		initial.Members = append(initial.Members, &apiv1.LedgerMember{Id: uint64(index + 1), NodeKey: key.Public().Bytes(), ApiAddress: server.Listener.Addr().String()})
	}
	ledger, err := client.New(client.Config{Genesis: initial, PreferredNode: 1, AttemptTimeout: time.Second, Dial: dial})
	require.NoError(t, err)
	t.Cleanup(ledger.Close)
	return ledger
}

func answerWith(code apiv1.RejectionCode) func(context.Context, *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	return func(_ context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
		response := &apiv1.SubmitResponse{}
		for _, signed := range request.Transactions {
			checked, err := transaction.Decode(signed)
			if err != nil {
				return nil, err
			}
			result := &apiv1.TransactionResult{RejectionCode: code, Ids: []uint64{checked.Body.GetTransfer().Amount}}
			response.Acknowledgements = append(response.Acknowledgements, &apiv1.Acknowledgement{Result: result})
		}
		return response, nil
	}
}

func refuse(context.Context, *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	return nil, errNoQuorum
}

func submitTransfer(ctx context.Context, ledger *client.Client, amount uint64) (*apiv1.Acknowledgement, error) {
	return ledger.Submit(ctx, client.GenerateKey(), client.NewBody(&apiv1.Transfer{Amount: amount}))
}

func TestSubmitResendsTheSameBytesAfterANodeFreezes(t *testing.T) {
	t.Parallel()
	received := make(chan *apiv1.Transaction, 100)
	ledger := newClient(t, fakeNode{submit: func(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
		received <- request.Transactions[0]
		<-ctx.Done()
		return nil, ctx.Err()
	}}, fakeNode{submit: func(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
		received <- request.Transactions[0]
		return answerWith(0)(ctx, request)
	}})
	require.NoError(t, getError(submitTransfer(t.Context(), ledger, 1)))
	require.True(t, (<-received).EqualVT(<-received))
}

func TestConfirmationResendsTheAnsweredCopyAndNamesItsRecord(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	recordIndexes, confirmedCount := map[string]uint64{}, 0
	node := fakeNode{submit: func(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
		mutex.Lock()
		defer mutex.Unlock()
		response, err := answerWith(0)(ctx, request)
		for index, signed := range request.Transactions {
			if recordIndex, isCopy := recordIndexes[string(signed.Signature)]; isCopy && request.KnownRecordCount > recordIndex {
				confirmedCount++
			} else if !isCopy {
				recordIndexes[string(signed.Signature)] = uint64(len(recordIndexes) + 1)
				response.Acknowledgements[index].RecordIndex = uint64(len(recordIndexes))
			}
		}
		response.AcceptsSharedSignatures = true
		return response, err
	}}
	ledger, signer := newClient(t, node, node, node), client.GenerateKey()
	const callCount = 300
	var calls sync.WaitGroup
	for index := range uint64(callCount) {
		calls.Go(func() {
			assert.NoError(t, getError(ledger.Submit(t.Context(), signer, client.NewBody(&apiv1.Transfer{Amount: index}))))
		})
	}
	calls.Wait()
	require.Equal(t, []int{callCount, callCount}, []int{len(recordIndexes), confirmedCount})
}

func TestExpiryIsARejectionOnlyWhenNoEarlierAttemptCanHaveApplied(t *testing.T) {
	t.Parallel()
	expired := fakeNode{submit: answerWith(transaction.Expired)}
	require.Equal(t, transaction.Expired, client.GetRejectionCode(getError(submitTransfer(t.Context(), newClient(t, expired), 1))))
	err := getError(submitTransfer(t.Context(), newClient(t, fakeNode{submit: refuse}, expired), 1))
	require.ErrorIs(t, err, client.ErrOutcomeUnknown)
	require.Zero(t, client.GetRejectionCode(err))
}

func TestUnrecordedRejectionIsFinalOnlyIfNoEarlierCopyWasSent(t *testing.T) {
	t.Parallel()
	rejecting := fakeNode{submit: func(context.Context, *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
		return &apiv1.SubmitResponse{Acknowledgements: []*apiv1.Acknowledgement{
			{Result: &apiv1.TransactionResult{RejectionCode: transaction.Conflict}, IsUnrecorded: true},
		}}, nil
	}}
	require.Equal(t, transaction.Conflict, client.GetRejectionCode(getError(submitTransfer(t.Context(), newClient(t, rejecting), 1))))
	require.ErrorIs(t, getError(submitTransfer(t.Context(), newClient(t, fakeNode{submit: refuse}, rejecting), 1)), client.ErrOutcomeUnknown)

	// Node 1 has the wrong key, so no handshake with it succeeds.
	initial := newClient(t, rejecting, rejecting).Genesis().CloneVT()
	initial.Members[0].NodeKey = client.GenerateKey().Public().Bytes()
	ledger, err := client.New(client.Config{Genesis: initial, PreferredNode: 1})
	require.NoError(t, err)
	defer ledger.Close()
	require.Equal(t, transaction.Conflict, client.GetRejectionCode(getError(submitTransfer(t.Context(), ledger, 1))))
}

func TestConcurrentCallersReceiveTheirOwnAcknowledgements(t *testing.T) {
	t.Parallel()
	ledger := newClient(t, fakeNode{submit: refuse}, fakeNode{submit: answerWith(0)})
	var callers sync.WaitGroup
	for amount := range uint64(500) {
		callers.Go(func() {
			acknowledgement, err := submitTransfer(t.Context(), ledger, amount)
			assert.NoError(t, err)
			assert.Equal(t, []uint64{amount}, acknowledgement.GetResult().GetIds())
		})
	}
	callers.Wait()
}

func TestCallEndsWithItsContextOrWithClose(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	var attemptCount atomic.Int32
	ledger := newClient(t, fakeNode{submit: func(context.Context, *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
		if attemptCount.Add(1) == 3 {
			cancel()
		}
		return nil, errNoQuorum
	}})
	err := getError(submitTransfer(ctx, ledger, 1))
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, err, "no quorum")
	ledger.Close()
	require.ErrorIs(t, getError(submitTransfer(t.Context(), ledger, 1)), client.ErrClosed)
	require.ErrorIs(t, getError(ledger.GetNodeStatus(t.Context(), 1)), client.ErrClosed)
}

func TestCallThatNoNodeImplementsAsksForAnUpgrade(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	earlier, current := fakeNode{hasNoMethods: true}, fakeNode{submit: answerWith(0)}
	require.NoError(t, getError(submitTransfer(ctx, newClient(t, earlier, current, current), 1)))
	err := getError(submitTransfer(ctx, newClient(t, earlier, earlier, earlier), 1))
	require.ErrorIs(t, err, client.ErrInvalidRequest)
	require.ErrorContains(t, err, "upgrade")
}

func TestNodeWithAnotherKeyIsNeverUsed(t *testing.T) {
	t.Parallel()
	ledger := newClient(t, fakeNode{submit: answerWith(0)})
	member := ledger.Members()[0].CloneVT()
	member.NodeKey = client.GenerateKey().Public().Bytes()
	require.NoError(t, ledger.SetMembers([]*apiv1.LedgerMember{member}))
	require.ErrorContains(t, getError(ledger.GetNodeStatus(t.Context(), 1)), "server presented key")
}

func TestWatchLeavesASilentNodeAndDiscardsItsPartialUpdate(t *testing.T) {
	t.Parallel()
	newPart := func(version uint64, streamID uint32, continues bool) *apiv1.WatchUpdate {
		return &apiv1.WatchUpdate{Version: version, Continues: continues, Routes: []*apiv1.StreamRoute{{StreamId: streamID}}}
	}
	ledger := newClient(t, fakeNode{watch: func(ctx context.Context, _ *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
		err := errors.Join(stream.Send(newPart(5, 1, false)), stream.Send(newPart(6, 2, true)))
		<-ctx.Done()
		return err
	}}, fakeNode{watch: func(_ context.Context, request *apiv1.WatchRequest, stream *connect.ServerStream[apiv1.WatchUpdate]) error {
		return errors.Join(stream.Send(newPart(request.KnownVersion+10, 3, true)), stream.Send(newPart(0, 4, false)))
	}})
	errDone := errors.New("done")
	streamsByVersion := map[uint64][]uint32{}
	require.ErrorIs(t, ledger.Watch(t.Context(), &apiv1.WatchRequest{}, func(update *apiv1.WatchUpdate) error {
		for _, route := range update.Routes {
			streamsByVersion[update.Version] = append(streamsByVersion[update.Version], route.StreamId)
		}
		if len(streamsByVersion) == 2 {
			return errDone
		}
		return nil
	}), errDone)
	require.Equal(t, map[uint64][]uint32{5: {1}, 15: {3, 4}}, streamsByVersion)
}

func TestExportFailsOverOnlyBeforeItsFirstByte(t *testing.T) {
	t.Parallel()
	newExporter := func(data string, end error) fakeNode {
		return fakeNode{export: func(stream *connect.ServerStream[apiv1.FileChunk]) error {
			return errors.Join(stream.Send(&apiv1.FileChunk{Data: []byte(data)}), end)
		}}
	}
	var output bytes.Buffer
	require.NoError(t, newClient(t, newExporter("", errNoQuorum), newExporter("whole", nil)).Export(t.Context(), &output))
	require.Equal(t, "whole", output.String())
	output.Reset()
	require.ErrorIs(t, newClient(t, newExporter("part", errNoQuorum), newExporter("whole", nil)).Export(t.Context(), &output), client.ErrUnavailable)
	require.Equal(t, "part", output.String())
}

func getError[Response any](_ Response, err error) error { return err }

func TestDownloadLeavesASilentNodeAfterTheAttemptTimeout(t *testing.T) {
	t.Parallel()
	ledger := newClient(t, fakeNode{isSilent: true}, fakeNode{isSilent: true}, fakeNode{export: func(stream *connect.ServerStream[apiv1.FileChunk]) error {
		return stream.Send(&apiv1.FileChunk{Data: []byte("history")})
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 29*time.Second) // A download's own timeout is 30 s.
	defer cancel()
	var output bytes.Buffer
	require.NoError(t, ledger.Export(ctx, &output))
	require.Equal(t, "history", output.String())
}

func TestOneMembersAnswerSufficesOnlyIfItAloneIsConfigured(t *testing.T) {
	t.Parallel()
	distrusting := newClient(t, fakeNode{submit: answerWith(0)}, fakeNode{submit: refuse}, fakeNode{submit: refuse})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	err := getError(submitTransfer(ctx, distrusting, 1))
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.ErrorContains(t, err, "node 1 answered, but no second member agreed")

	trusting, err := client.New(client.Config{Genesis: distrusting.Genesis(), Members: distrusting.Members()[:1]})
	require.NoError(t, err)
	defer trusting.Close()
	require.NoError(t, trusting.SetMembers(distrusting.Members()))
	require.NoError(t, getError(submitTransfer(t.Context(), trusting, 1)))
}

// In a rolling upgrade, the two releases may give a record different fields.
func TestAnyTwoMembersAgreeWhateverTheirOrder(t *testing.T) {
	t.Parallel()
	earlier, later := fakeNode{sponsor: &apiv1.Sponsor{Id: 1}}, fakeNode{sponsor: &apiv1.Sponsor{Id: 1, Restricted: true}}
	var calls sync.WaitGroup
	for range 12 { // Each client has its own random order.
		ledger := newClient(t, earlier, later, earlier, later)
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			assert.NoError(t, getError(ledger.GetSponsor(ctx, 1)))
		})
	}
	calls.Wait()
}
