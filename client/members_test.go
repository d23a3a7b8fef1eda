package client_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/ledgertest"
)

func TestConfiguredAddressOutlastsTheLedgersMemberList(t *testing.T) {
	t.Parallel()
	cluster := ledgertest.Start(t, ledgertest.Config{})
	moved := cluster.GetMember(1).CloneVT()
	moved.ApiAddress = "moved.invalid:7100"
	ledger := cluster.NewClientWith(client.Config{
		Members: []*apiv1.LedgerMember{moved},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			if address != moved.ApiAddress {
				return nil, errors.New("the former address is unreachable")
			}
			return new(net.Dialer).DialContext(ctx, network, cluster.GetMember(1).ApiAddress)
		},
	})
	for range 2 {
		_, err := ledger.GetNetwork(cluster.NewContext())
		require.NoError(t, err)
		require.Equal(t, moved.ApiAddress, ledger.Members()[0].ApiAddress)
	}
}
