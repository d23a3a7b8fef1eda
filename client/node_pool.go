package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// dialTimeout ends a dial that outlives its call, which would block later calls to that node.
const dialTimeout = 5 * time.Second

// nodeConnection is the lazily dialed HTTP/2 connection to one ledger node.
type nodeConnection struct {
	member     *apiv1.LedgerMember
	httpClient *http.Client
	// getService builds the stub on first use: most clients only ever contact one node.
	getService func() apiv1connect.LedgerServiceClient
	submitter  batchSubmitter
	// receivedBytes counts what every socket to this node has read.
	receivedBytes *byteCounter
	// hasFailed is true from a failOver until the node's next answer.
	hasFailed atomic.Bool
}

func (n *nodeConnection) isMember(member *apiv1.LedgerMember) bool {
	return bytes.Equal(n.member.GetNodeKey(), member.GetNodeKey())
}

// nodePool holds the known ledger nodes in this client's own random order, so that the clients of a failed node
// spread over all the others.
type nodePool struct {
	// lifetime closes every connection when it ends, also one with running calls or to a removed member.
	lifetime       context.Context
	dial           transport.DialFunc
	certificates   []tls.Certificate
	history        *seenHistory
	now            func() time.Time
	trustedMembers []*apiv1.LedgerMember
	// ackTimeout is at least the default attempt timeout: unlike an attempt's timeout, it does not grow on a slow link.
	ackTimeout time.Duration

	mutex sync.Mutex
	// nodes[0] is the node in use, and nodes[1] confirms its answers.
	nodes []*nodeConnection
	// refreshAt is when the member list is next requested.
	refreshAt     time.Time
	failoverCount int
	// watchCount counts the established watches of a view, whose updates make those requests needless.
	watchCount int
}

func newNodePool(lifetime context.Context, config Config, certificates []tls.Certificate) *nodePool {
	return &nodePool{
		lifetime: lifetime, dial: transport.ResolveDial(config.Dial), certificates: certificates, now: config.Now,
		trustedMembers: listTrustedMembers(config.Members), ackTimeout: max(config.AttemptTimeout, defaultAttemptTimeout),
		history: newSeenHistory(cmp.Or(config.Logger, slog.Default())), refreshAt: time.Now().Add(memberRefreshInterval),
	}
}

func (p *nodePool) dialWithTimeout(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	defer context.AfterFunc(p.lifetime, cancel)()
	socket, err := p.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	transport.SetACKTimeout(socket, p.ackTimeout)
	return pooledSocket{socket, context.AfterFunc(p.lifetime, func() { _ = socket.Close() })}, nil
}

type pooledSocket struct {
	net.Conn
	leavePool func() bool
}

// Close implements net.Conn.
func (s pooledSocket) Close() error {
	s.leavePool()
	return s.Conn.Close()
}

func (p *nodePool) newConnection(member *apiv1.LedgerMember) (*nodeConnection, error) {
	key, err := identity.NewPublicKey(member.GetNodeKey())
	if err != nil {
		return nil, fmt.Errorf("node_key of member %d: %w", member.GetId(), err)
	}
	receivedBytes := new(byteCounter)
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := p.dialWithTimeout(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return countingSocket{socket, receivedBytes}, nil
	}
	node := &nodeConnection{member: member, httpClient: transport.NewHTTPClient(dial, transport.NewClientConfig(key, p.certificates...)), receivedBytes: receivedBytes}
	node.getService = sync.OnceValue(func() apiv1connect.LedgerServiceClient {
		return apiv1connect.NewLedgerServiceClient(markingTransport{node, p},
			"https://"+member.ApiAddress, rpc.WithCodec(), rpc.WithResponseLimit(rpc.MaxResponseBytes))
	})
	return node, nil
}

// setMembers keeps the connections and the order of unchanged members.
func (p *nodePool) setMembers(members []*apiv1.LedgerMember) error {
	if len(members) == 0 {
		return errors.New("the member list is empty")
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var nodes, removed []*nodeConnection
	for _, node := range p.nodes {
		if slices.ContainsFunc(members, node.member.EqualVT) {
			nodes = append(nodes, node)
		} else {
			removed = append(removed, node)
		}
	}
	for _, index := range rand.Perm(len(members)) {
		member := members[index]
		if slices.ContainsFunc(nodes, func(node *nodeConnection) bool { return node.member.EqualVT(member) }) {
			continue
		}
		node, err := p.newConnection(member.CloneVT())
		if err != nil {
			return err
		}
		nodes = append(nodes, node)
	}
	p.nodes = nodes
	for _, node := range removed {
		node.httpClient.CloseIdleConnections()
	}
	return nil
}

func (p *nodePool) getMembers() []*apiv1.LedgerMember {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	members := make([]*apiv1.LedgerMember, len(p.nodes))
	for index, node := range p.nodes {
		members[index] = node.member
	}
	slices.SortFunc(members, func(a, b *apiv1.LedgerMember) int { return cmp.Compare(a.Id, b.Id) })
	return members
}

func (p *nodePool) describeMembers() rpc.KnownMembers {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	known := rpc.KnownMembers{HasTriedAll: p.failoverCount >= len(p.nodes)}
	for _, node := range p.nodes {
		known.IDs = append(known.IDs, ReplicaID(node.member.Id))
	}
	slices.Sort(known.IDs)
	return known
}

// selectNode returns the first node that is not the member of excluded, which may be nil. It returns nil if there is none.
func (p *nodePool) selectNode(excluded *nodeConnection) *nodeConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range p.nodes {
		if excluded == nil || !node.isMember(excluded.member) {
			return node
		}
	}
	return nil
}

func (p *nodePool) countNodes() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.nodes)
}

// listStandbyServices returns every node but the one in use.
func (p *nodePool) listStandbyServices() (services []apiv1connect.LedgerServiceClient) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range p.nodes[1:] {
		services = append(services, node.getService())
	}
	return services
}

func (p *nodePool) listNodes() []*nodeConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Clone(p.nodes)
}

// findNode returns nil for an unknown id.
func (p *nodePool) findNode(id ReplicaID) *nodeConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, node := range p.nodes {
		if ReplicaID(node.member.Id) == id {
			return node
		}
	}
	return nil
}

func (p *nodePool) prefer(id ReplicaID) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, node := range p.nodes {
		if ReplicaID(node.member.Id) == id {
			p.nodes[0], p.nodes[index] = node, p.nodes[0]
		}
	}
}

// failOver makes failed the last node to try.
func (p *nodePool) failOver(failed *nodeConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	failed.hasFailed.Store(true)
	index := slices.Index(p.nodes, failed)
	if index == 0 {
		p.failoverCount++
	}
	if index >= 0 {
		p.nodes = append(slices.Delete(p.nodes, index, index+1), failed)
	}
}

// demote moves a node whose answer was not confirmed behind the others, but not behind one that has failed.
func (p *nodePool) demote(answered *nodeConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := slices.Index(p.nodes, answered); index >= 0 && index+1 < len(p.nodes) && !p.nodes[index+1].hasFailed.Load(); index++ {
		p.nodes[index], p.nodes[index+1] = p.nodes[index+1], answered
	}
}

func (p *nodePool) countWatch(change int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.watchCount += change
}

// claimRefresh reports whether the caller should request the member list now.
func (p *nodePool) claimRefresh() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if p.watchCount > 0 || now.Before(p.refreshAt) {
		return false
	}
	p.refreshAt = now.Add(memberRefreshInterval)
	return true
}
