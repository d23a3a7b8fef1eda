package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/publisher"
)

func TestOneListingAnswersEveryEarlierMessage(t *testing.T) {
	t.Parallel()
	cluster, key, otherKey := ledgertest.Start(t, ledgertest.Config{}), identity.GenerateKey(), identity.GenerateKey()
	sponsor, otherSponsor := cluster.AddSponsor("acme", "127.0.0.1:1"), cluster.AddSponsor("other", "127.0.0.1:2")
	addStream := func(owner ledgertest.Sponsor, name string, publisherKey identity.PrivateKey) {
		cluster.AddStream(owner, &apiv1.StreamSettings{Name: name, PublisherKey: publisherKey.Public().Bytes(), PayPerEpoch: 500, RelayCount: 5, DeadlineMs: 5000})
	}
	addStream(sponsor, "eq/owned", key)
	addStream(sponsor, "eq/moved", otherKey)
	addStream(sponsor, "excluded", key)
	addStream(otherSponsor, "eq/foreign", identity.GenerateKey())
	directory := newStreamDirectory(publisher.Config{Ledger: cluster.Client, Key: key, StreamNames: []string{"eq/*"}})
	findStatus := func(name string, notBefore time.Time) streamStatus {
		status, err := directory.findStatus(cluster.NewContext(), name, notBefore)
		require.NoError(t, err)
		return status
	}
	firstReceivedAt, lastReceivedAt := time.Now(), time.Now()
	for name, expected := range map[string]streamStatus{"eq/owned": streamOwned, "eq/moved": streamMoved, "excluded": streamAbsent, "eq/foreign": streamAbsent} {
		require.Equal(t, expected, findStatus(name, firstReceivedAt), name)
	}
	addStream(sponsor, "eq/new", key)
	require.Equal(t, streamAbsent, findStatus("eq/new", lastReceivedAt), "the first listing serves a message from before it")
	require.Equal(t, streamOwned, findStatus("eq/new", time.Now()))
}
