package view

import (
	"flag"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/ledger/state/statetest"
	"github.com/streamjury/streamjury/internal/protocol"
)

const fixturePath = "testdata/cache-v2.bin"

var (
	updateFixture  = flag.Bool("update", false, "rewrite "+fixturePath)
	fixtureNetwork = protocol.NetworkID{1}
	fixtureFilter  = NewPublisherFilter(statetest.Publisher.Public())
)

func newSampleSnapshot() *Snapshot {
	return &Snapshot{
		Version: 42,
		Status:  &apiv1.NetworkStatus{TimeMs: 1000, Epoch: 3},
		Members: []*apiv1.LedgerMember{genesis.NewMember(9, statetest.DeriveKey("ledger 9"), "127.0.0.1:1", "127.0.0.1:2")},
		Routes:  map[protocol.StreamID]*apiv1.StreamRoute{7: {StreamId: 7, Name: "quotes"}},
	}
}

func TestCacheFixturesOpen(t *testing.T) {
	if *updateFixture {
		content, err := encodeCache(fixtureNetwork, fixtureFilter, newSampleSnapshot())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(fixturePath, content, 0o644))
	}
	for _, path := range []string{"testdata/cache-v1.bin", fixturePath} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		update, err := decodeCache(fixtureNetwork, fixtureFilter, content)
		require.NoError(t, err)
		require.EqualValues(t, 42, update.Version)
		require.Equal(t, "quotes", update.Routes[0].Name)
	}
}

func TestNewUsesOnlyAnIntactCacheOfItsOwnFilter(t *testing.T) {
	initial := statetest.NewGenesis(time.Minute)
	intact, err := encodeCache(genesis.GetNetworkID(initial), fixtureFilter, newSampleSnapshot())
	require.NoError(t, err)
	otherNetwork, err := encodeCache(fixtureNetwork, fixtureFilter, newSampleSnapshot())
	require.NoError(t, err)
	otherFilter, err := encodeCache(genesis.GetNetworkID(initial), NewSponsorFilter(statetest.Publisher.Public()), newSampleSnapshot())
	require.NoError(t, err)
	altered := slices.Clone(intact)
	altered[len(altered)-1] ^= 1

	for name, content := range map[string][]byte{
		"intact": intact, "other network": otherNetwork, "other filter": otherFilter, "altered": altered, "truncated": intact[:20], "empty": nil,
	} {
		t.Run(name, func(t *testing.T) {
			path := filepath.Join(t.TempDir(), "view")
			require.NoError(t, os.WriteFile(path, content, 0o600))
			ledger, err := client.New(client.Config{Genesis: initial})
			require.NoError(t, err)
			defer ledger.Close()
			snapshot := New(Config{Client: ledger, Filter: fixtureFilter, CachePath: path, Logger: slog.New(slog.DiscardHandler)}).GetSnapshot()
			if name != "intact" {
				require.Zero(t, snapshot.Version)
				return
			}
			require.Equal(t, "quotes", snapshot.Routes[7].Name)
			require.EqualValues(t, 9, ledger.Members()[0].Id, "the client contacts the members that the last run learned")
		})
	}
}

func TestConfiguredMembersHideNoNewerCachedOne(t *testing.T) {
	initial, path := statetest.NewGenesis(time.Minute), filepath.Join(t.TempDir(), "view")
	content, err := encodeCache(genesis.GetNetworkID(initial), fixtureFilter, newSampleSnapshot())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	for configuredID, expectedIDs := range map[protocol.ReplicaID][]uint64{8: {8, 9}, 9: {9}, 10: {10}} {
		configured := genesis.NewMember(configuredID, statetest.DeriveKey("configured"), "127.0.0.1:3", "127.0.0.1:4")
		ledger, err := client.New(client.Config{Genesis: initial, Members: []*apiv1.LedgerMember{configured}})
		require.NoError(t, err)
		New(Config{Client: ledger, Filter: fixtureFilter, CachePath: path})
		var ids []uint64
		for _, member := range ledger.Members() {
			ids = append(ids, member.Id)
		}
		require.Equal(t, expectedIDs, ids)
		require.Equal(t, configured.ApiAddress, ledger.Members()[0].ApiAddress)
		ledger.Close()
	}
}

func TestReplacedServiceKeyLeavesItsCacheToTheNext(t *testing.T) {
	ledger, err := client.New(client.Config{Genesis: statetest.NewGenesis(time.Minute)})
	require.NoError(t, err)
	defer ledger.Close()
	oldKey, newKey := statetest.DeriveKey("old").Public(), statetest.DeriveKey("new").Public()
	config := Config{Client: ledger, Filter: NewSponsorFilter(oldKey), CachePath: filepath.Join(t.TempDir(), "view")}
	replaced := New(config)
	for _, update := range []*apiv1.WatchUpdate{{
		Version: 1, Sponsors: []*apiv1.Sponsor{{Id: 1, Key: []byte{9}, Services: &apiv1.SponsorServices{ServiceKey: oldKey.Bytes()}}},
		Routes: []*apiv1.StreamRoute{{StreamId: 7, ServiceKey: oldKey.Bytes()}},
	}, {Version: 2, ReplacesAll: true}} {
		replaced.publishUpdate(update)
		replaced.saveCache()
	}
	config.Filter = NewSponsorFilter(newKey)
	next := New(config)
	require.False(t, next.GetSnapshot().HasSponsorKey(newKey.Bytes()))
	require.Equal(t, []byte{9}, next.GetSnapshot().Routes[7].SponsorKey, "a route of the first release gets the sponsor key")
	next.AdoptServiceKey([]byte{1})
	require.True(t, next.GetSnapshot().HasSponsorKey(newKey.Bytes()))
	require.Equal(t, oldKey.Bytes(), next.GetSnapshot().Routes[7].PreviousServiceKey)
}

// FuzzDecodeCache also feeds bodies that have a valid checksum, which would otherwise stop every mutation.
func FuzzDecodeCache(f *testing.F) {
	content, err := os.ReadFile(fixturePath)
	require.NoError(f, err)
	f.Add(content)
	f.Add(content[len(cacheHeader)+32:])
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = decodeCache(fixtureNetwork, fixtureFilter, input)
		checksum, err := computeCacheChecksum(fixtureNetwork, fixtureFilter, input)
		require.NoError(t, err)
		if update, err := decodeCache(fixtureNetwork, fixtureFilter, slices.Concat([]byte(cacheHeader), checksum, input)); err == nil {
			newSampleSnapshot().ApplyUpdate(update)
		}
	})
}
