package ledgerbench

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/streamjury/streamjury/bench/internal/ledgercluster"
	"github.com/streamjury/streamjury/internal/sim/supervisor"
)

const (
	etcdRole = "etcd"
	// valueBytes is a little more than a signed transfer's 170 bytes.
	valueBytes = 200
)

type etcdConfig struct{ Name, Directory, PeerAddress, ClientAddress, InitialCluster string }

// serveEtcd runs etcd with its defaults, apart from TLS and a quota that the run cannot reach.
func serveEtcd(settings etcdConfig) error {
	config := embed.NewConfig()
	config.Name, config.Dir, config.InitialCluster, config.LogLevel = settings.Name, settings.Directory, settings.InitialCluster, "error"
	config.ListenPeerUrls = []url.URL{{Scheme: "https", Host: settings.PeerAddress}}
	config.ListenClientUrls = []url.URL{{Scheme: "https", Host: settings.ClientAddress}}
	config.AdvertisePeerUrls, config.AdvertiseClientUrls = config.ListenPeerUrls, config.ListenClientUrls
	// With a port of its own for HTTP, etcd serves gRPC natively instead of through net/http, as it recommends.
	config.ListenClientHttpUrls = []url.URL{{Scheme: "https", Host: "127.0.0.1:0"}}
	config.ClientAutoTLS, config.PeerAutoTLS, config.SelfSignedCertValidity = true, true, 1
	config.QuotaBackendBytes = 8 << 30
	server, err := embed.StartEtcd(config)
	if err != nil {
		return err
	}
	return <-server.Err()
}

type etcdSystem struct {
	processes []*supervisor.Process
	clients   []*clientv3.Client
	batchers  []*etcdBatcher
	// latest models etcd from the acknowledgements.
	latest []etcdValue
}

type etcdValue struct {
	mutex    sync.Mutex
	revision int64
	// values holds more than one element only when several puts of the key shared a transaction.
	values [][]byte
}

func startEtcd(ctx context.Context, settings Options, directory string, nodeCores [][]int) (_ system, err error) {
	addresses, err := ledgercluster.FindFreeAddresses(2 * nodeCount)
	if err != nil {
		return nil, err
	}
	peerAddresses, clientAddresses := addresses[:nodeCount], addresses[nodeCount:]
	var peers []string
	for index, address := range peerAddresses {
		peers = append(peers, fmt.Sprintf("member%d=https://%s", index, address))
	}
	s := &etcdSystem{latest: make([]etcdValue, settings.Keys)}
	defer func() {
		if err != nil {
			s.stop()
		}
	}()
	for index, cores := range nodeCores {
		name := fmt.Sprintf("member%d", index)
		config := etcdConfig{name, filepath.Join(directory, name), peerAddresses[index], clientAddresses[index], strings.Join(peers, ",")}
		started, err := ledgercluster.StartRole(etcdRole, config, cores, config.Directory+".log")
		if err != nil {
			return nil, err
		}
		s.processes = append(s.processes, started)
	}
	for index := range max(settings.Clients, nodeCount) {
		connection, err := clientv3.New(clientv3.Config{
			Endpoints: []string{"https://" + clientAddresses[index%nodeCount]}, DialTimeout: time.Minute, Logger: zap.NewNop(),
			TLS: &tls.Config{InsecureSkipVerify: true}, // The members generate their own certificates.
		})
		if err != nil {
			return nil, err
		}
		s.clients = append(s.clients, connection)
		if settings.EtcdBatch > 1 {
			s.batchers = append(s.batchers, startEtcdBatcher(ctx, connection, settings.EtcdBatch))
		}
		if _, err := connection.Get(ctx, "ready"); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func formatKey(key int) string { return fmt.Sprintf("key/%08d", key) }

func (s *etcdSystem) write(ctx context.Context, writer, key int) (err error) {
	value := make([]byte, valueBytes)
	_, _ = rand.Read(value) // crypto/rand.Read never returns an error.
	var revision int64
	if len(s.batchers) > 0 {
		revision, err = s.batchers[writer%len(s.batchers)].put(ctx, formatKey(key), string(value))
	} else {
		var response *clientv3.PutResponse
		if response, err = s.clients[writer%len(s.clients)].Put(ctx, formatKey(key), string(value)); err == nil {
			revision = response.Header.Revision
		}
	}
	if err != nil {
		return err
	}
	latest := &s.latest[key]
	latest.mutex.Lock()
	defer latest.mutex.Unlock()
	if revision > latest.revision {
		latest.revision, latest.values = revision, latest.values[:0]
	}
	if revision == latest.revision {
		latest.values = append(latest.values, value)
	}
	return nil
}

func (s *etcdSystem) checkState(ctx context.Context) error {
	for _, connection := range s.clients[:nodeCount] {
		response, err := connection.Get(ctx, "key/", clientv3.WithPrefix())
		if err != nil {
			return err
		}
		stored := response.Kvs
		for key := range s.latest {
			expected := &s.latest[key]
			if expected.revision == 0 {
				continue
			}
			if len(stored) == 0 || string(stored[0].Key) != formatKey(key) || stored[0].ModRevision != expected.revision ||
				!bytes.Contains(bytes.Join(expected.values, nil), stored[0].Value) {
				return fmt.Errorf("%s lacks the value acknowledged at revision %d", formatKey(key), expected.revision)
			}
			stored = stored[1:]
		}
	}
	return nil
}

func (s *etcdSystem) getProcesses() []*supervisor.Process { return s.processes }

func (s *etcdSystem) markMeasurement() {}

func (s *etcdSystem) stop() {
	for _, connection := range s.clients {
		_ = connection.Close()
	}
	for _, running := range s.processes {
		running.Terminate()
	}
}
