package cli_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/cli"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

var requestKeyPattern = regexp.MustCompile(`--request-key "(\w+)"`)

// interruption is the point at which runInterrupted signals a command.
type interruption struct {
	// procedure is empty for the command's first request.
	procedure string
	// skippedCount requests of that procedure succeed.
	skippedCount int32
	// isForwarded lets the ledger execute the request, whose answer is lost.
	isForwarded bool
	// intervene, if set, runs instead of the signal, and the request then reaches the ledger.
	intervene func()
}

// runInterrupted runs a command through a proxy in front of node 1. The proxy has the node's key, so that the client keeps
// its address after it has read the ledger's members.
func (f *fixture) runInterrupted(point interruption, arguments ...string) result {
	ctx, interrupt := context.WithCancel(f.t.Context())
	defer interrupt()
	member := f.GetMember(1).CloneVT()
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: member.ApiAddress})
	upstream := transport.NewHTTPClient(nil, transport.NewClientConfig(identity.PublicKey(member.NodeKey)))
	defer upstream.CloseIdleConnections()
	proxy.Transport = upstream.Transport
	var seenCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if point.procedure != "" && request.URL.Path != point.procedure || seenCount.Add(1) <= point.skippedCount {
			proxy.ServeHTTP(writer, request)
			return
		}
		if point.intervene != nil {
			point.intervene()
			proxy.ServeHTTP(writer, request)
			return
		}
		if point.isForwarded {
			proxy.ServeHTTP(httptest.NewRecorder(), request)
		}
		interrupt()
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	certificate, err := transport.NewCertificate(f.GetNodeKey(1))
	require.NoError(f.t, err)
	server.EnableHTTP2, server.TLS = true, transport.NewServerConfig(certificate)
	server.StartTLS()
	defer server.Close()
	member.ApiAddress = server.Listener.Addr().String()

	var output, errorOutput bytes.Buffer
	arguments = slices.Concat(arguments, []string{"--config", f.getPath("config.toml"), "--members", f.writeFile("proxy.json", protojson.Format(member))})
	exitCode := cli.Run(ctx, arguments, cli.Streams{Output: &output, Error: &errorOutput})
	return result{exitCode, output.String(), errorOutput.String()}
}

func (f *fixture) getBalance(key identity.PublicKey) int64 {
	balance, err := f.Client.GetBalance(f.NewContext(), key)
	require.NoError(f.t, err)
	return int64(balance)
}

func TestInterruptedPaymentIsAppliedOnceWhenRepeatedAsAdvised(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.Submit(f.sponsor, f.Client.NewJoinRelay(f.sponsor.Public(), identity.GenerateKey(), "127.0.0.1:1", 100_000))
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "5", "--funding", "5")
	const amount = 5000
	ownerFlags := " --owner-key " + f.getPath("sponsor.key")
	getBalance := func() int64 { return f.getBalance(f.sponsor.Public()) }
	getStake := func() int64 { return int64(f.queryObject("relay", "show", "--relay-id", "1")["stake"].(float64)) }
	for index, point := range []interruption{
		{}, {procedure: apiv1connect.LedgerServiceSubmitProcedure}, {procedure: apiv1connect.LedgerServiceSubmitProcedure, isForwarded: true},
	} {
		nodeKeyName := fmt.Sprint("node", index)
		f.generateKey(nodeKeyName)
		proof := f.mustRun("relay", "proof", "--node-key", f.getPath(nodeKeyName), "--owner", f.sponsor.Public().String())
		for _, payment := range []struct {
			command       string
			hasRequestKey bool
			getSource     func() int64
		}{
			{"account transfer --amount 5000 --from " + f.getPath("sponsor.key") + " --to " + f.AdminKey.Public().String(), true, getBalance},
			{"stream top-up quotes 5000", true, getBalance},
			{"relay add-stake 5000 --relay-id 1" + ownerFlags, true, getBalance},
			{"relay reduce-stake 5000 --relay-id 1" + ownerFlags, true, getStake},
			{fmt.Sprint("stream create --pay-per-epoch 5 --funding 5000 created", index), false, getBalance},
			{"stream import " + f.writeFile("streams.csv", fmt.Sprintf("name,pay_per_epoch,funding\nimported%d,5,5000\n", index)), false, getBalance},
			{"relay join --address 127.0.0.1:1 --stake 5000 --proof " + proof + ownerFlags, false, getBalance},
		} {
			arguments, before := strings.Fields(payment.command), payment.getSource()
			interrupted := f.runInterrupted(point, arguments...)
			require.Equal(t, 130, interrupted.exitCode, "%s: %s", payment.command, interrupted.error)
			require.Equal(t, point.isForwarded, payment.getSource() != before, payment.command)
			advice := requestKeyPattern.FindStringSubmatch(interrupted.error)
			if require.Equal(t, payment.hasRequestKey, advice != nil, "%s: %s", payment.command, interrupted.error); payment.hasRequestKey {
				arguments = append(arguments, "--request-key", advice[1])
			}
			f.run(arguments...)
			f.run(arguments...)
			require.InDelta(t, amount, before-payment.getSource(), 100, "%s at %+v: the amount, and at most fees and a bond", payment.command, point)
		}
	}
}

func TestRetriesKeepTheDeadlineOfTheirRequestKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	recipient := identity.GenerateKey().Public()
	transfer := []string{"account", "transfer", "--from", f.getPath("sponsor.key"), "--to", recipient.FormatWithChecksum(), "--amount", "5000"}
	generatedKey := requestKeyPattern.FindStringSubmatch(f.runInterrupted(interruption{}, transfer...).error)[1]
	require.Regexp(t, `_expires_\d{8}T\d{6}Z$`, generatedKey)

	// This key was generated almost 50 minutes ago.
	expiry := time.Now().Add(8 * time.Second).UTC()
	transfer = append(transfer, "--request-key", "KEY_expires_"+expiry.Format("20060102T150405Z"))
	interrupted := f.runInterrupted(interruption{isForwarded: true}, transfer...)
	require.Contains(t, interrupted.error, "before "+expiry.Format(time.RFC3339))
	received := f.getBalance(recipient)
	f.WaitUntil("the ledger has forgotten the request", func() bool { return f.GetStatus().TimeMs > expiry.Add(time.Second).UnixMilli() })
	refused := f.run(transfer...)
	require.Equal(t, 2, refused.exitCode)
	require.Contains(t, refused.error, "no longer knows whether an earlier attempt was applied")
	require.Equal(t, received, f.getBalance(recipient))
}

func TestEmptyRequestKeyIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ledgertest.Config{})
	f.mustRun("stream", "create", "quotes", "--pay-per-epoch", "5", "--funding", "5")
	for _, command := range []string{
		"account transfer --amount 5 --from " + f.getPath("sponsor.key") + " --to " + f.AdminKey.Public().String(),
		"stream top-up quotes 5", "relay add-stake 5 --relay-id 1", "relay reduce-stake 5 --relay-id 1",
	} {
		outcome := f.run(append(strings.Fields(command), "--request-key", "")...)
		require.Equal(t, 2, outcome.exitCode, command)
		require.Contains(t, outcome.error, "--request-key is empty", command)
	}
}
