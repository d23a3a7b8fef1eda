package datapath_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/stream/issuerclient"
)

func TestRetainedMessagesStayReadableWhenIssuersOfANewServiceKeyStartEmpty(t *testing.T) {
	for name, restartsPublisher := range map[string]bool{"running publisher": false, "next publisher": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
			n.publishToAllRelays(1, 8)
			request := n.newRequest()
			request.AfterSequence, request.Source.ServiceKey = n.lastSequence, n.sponsor.Key.Public()
			payloads := n.publishBatches(3)
			if restartsPublisher {
				require.NoError(t, n.publisher.Close())
			}
			n.stopIssuers()
			n.discardIssuerDirectories()
			n.sponsor.ServiceKey = identity.GenerateKey()
			n.startIssuers(2)
			n.setRoutes(n.getRoute())
			if restartsPublisher {
				n.openPublisher()
			}
			n.requireMessages(n.subscribeWith(request), payloads)
		})
	}
}

func (n *testNetwork) waitForSavedSecrets() {
	for _, running := range n.issuers {
		n.ledger.WaitUntil("the issuer has saved its secrets", func() bool {
			_, err := os.Stat(filepath.Join(running.dataDirectory, "payload-secrets.json"))
			return err == nil
		})
	}
}

func TestRetainedMessagesStayReadableWithoutAPublisherWhenOneIssuerKeepsItsDirectory(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.waitForSavedSecrets()
	n.publishToAllRelays(1, 8)
	request := n.newRequest()
	request.AfterSequence, request.Source.ServiceKey = n.lastSequence, n.sponsor.Key.Public()
	payloads := n.publishBatches(3)
	require.NoError(t, n.publisher.Close())
	n.stopIssuers()
	n.sponsor.ServiceKey, n.issuers[int(n.stream)%issuerCount].dataDirectory = identity.GenerateKey(), ""
	n.startIssuers(2)
	n.setRoutes(n.getRoute())
	n.requireMessages(n.subscribeWith(request), payloads)

	certificate, err := transport.NewCertificate(n.publisherConfig.Key)
	require.NoError(t, err)
	pool := issuerclient.NewPool(nil, certificate)
	defer pool.Close()
	home := issuerclient.Issuer{Address: n.getRoute().GetIssuerAddress(), Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}}
	_, err = issuerclient.Call(n.ctx, pool, home, apiv1connect.IssuerServiceClient.GetPayloadSecrets, new(apiv1.GetPayloadSecretsRequest))
	require.Equal(t, connect.CodePermissionDenied, connect.CodeOf(err))
}

func TestRetainedMessagesStayReadableWhenBothKeysAreReplacedWhileIssuersAreDown(t *testing.T) {
	n := startNetwork(t, networkOptions{epochLength: 10 * time.Minute})
	n.waitForSavedSecrets()
	n.stopIssuers()
	n.setNewPublisherKey()
	n.setRoutes(n.getRoute())
	n.openPublisher()
	n.publishBatches(1)
	request := n.newRequest()
	request.AfterSequence, request.Source.ServiceKey = n.lastSequence, n.sponsor.Key.Public()
	payloads := n.publishBatches(3)
	require.NoError(t, n.publisher.Close())
	n.sponsor.ServiceKey = identity.GenerateKey()
	n.startIssuers(2)
	n.setRoutes(n.getRoute())
	n.waitForIssuersKey()
	n.requireMessages(n.subscribeWith(request), payloads)
}

func TestIssuerTakesOnlyThePreviousSecretOfAPublisher(t *testing.T) {
	n := startNetwork(t, networkOptions{})
	n.waitForIssuersKey()
	restoreSecret := func(caller identity.PrivateKey, sharedKeySize int) connect.Code {
		certificate, err := transport.NewCertificate(caller)
		require.NoError(t, err)
		pool := issuerclient.NewPool(nil, certificate)
		defer pool.Close()
		home := issuerclient.Issuer{Address: n.getRoute().GetIssuerAddress(), Trust: issuerclient.Trust{SponsorKey: n.sponsor.Key.Public()}}
		_, err = issuerclient.Call(n.ctx, pool, home, apiv1connect.IssuerServiceClient.RestorePayloadSecret,
			&apiv1.RestorePayloadSecretRequest{ServiceKey: identity.GenerateKey().Public().Bytes(), SharedKey: make([]byte, sharedKeySize)})
		return connect.CodeOf(err)
	}
	require.Equal(t, connect.CodePermissionDenied, restoreSecret(identity.GenerateKey(), 32))
	require.Equal(t, connect.CodeInvalidArgument, restoreSecret(n.publisherConfig.Key, 31))
	require.Equal(t, connect.CodeFailedPrecondition, restoreSecret(n.publisherConfig.Key, 32))
}
