package main

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/test/robustness/cluster"
	"github.com/streamjury/streamjury/test/robustness/history"
)

// callTimeout exceeds most pauses, so that a resumed node answers the calls that were queued for it.
const callTimeout = 5 * time.Second

type ledgerNode struct {
	*cluster.Process
	id     uint64
	member *apiv1.LedgerMember
	// api bypasses the proxies and never fails over, so clients reach each side of a partition.
	api                     apiv1connect.LedgerServiceClient
	apiAddress, peerAddress string
	// publicAPIAddress is the proxy that the other processes use.
	publicAPIAddress string
	// hasDamagedFiles permits the documented exit with code 1 when the node finds the damage.
	hasDamagedFiles, imageHasDamagedFiles bool
}

func (n *ledgerNode) getMemberFile() string { return n.Name + ".json" }

func (r *run) newLedgerProcess(name, keyPath string, nodeKey ed25519.PublicKey) *ledgerNode {
	node := &ledgerNode{apiAddress: r.AllocateAddress(), peerAddress: r.AllocateAddress()}
	node.Process = r.NewDaemon(name, "ledger", "run", "--node-key", keyPath, "--api-listen-address", node.apiAddress, "--peer-listen-address", node.peerAddress)
	node.api = newNodeClient(node.apiAddress, nodeKey)
	return node
}

// createLedgerNode writes the next member's key and member file.
func (r *run) createLedgerNode() (*ledgerNode, error) {
	r.lastNodeID++
	name := fmt.Sprintf("ledger-%d", r.lastNodeID)
	key, err := r.GenerateKey(name)
	if err != nil {
		return nil, err
	}
	publicKey := key.Public()
	node := r.newLedgerProcess(name, name+".key", publicKey[:])
	node.id = r.lastNodeID
	publicPeerAddress, err := r.StartProxy(node.Process, node.peerAddress, true)
	if err != nil {
		return nil, err
	}
	if node.publicAPIAddress, err = r.StartProxy(node.Process, node.apiAddress, false); err != nil {
		return nil, err
	}
	member, err := r.WriteMemberFile(name, node.id, node.publicAPIAddress, publicPeerAddress)
	if err != nil {
		return nil, err
	}
	node.member = &apiv1.LedgerMember{}
	if err := protojson.Unmarshal(member, node.member); err != nil {
		return nil, fmt.Errorf("parse the member file of %s: %w", name, err)
	}
	return node, nil
}

func newNodeClient(address string, nodeKey ed25519.PublicKey) apiv1connect.LedgerServiceClient {
	// The pinned node key takes the place of chain verification, as docs/api.md describes.
	config := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if !nodeKey.Equal(state.PeerCertificates[0].PublicKey) {
			return errors.New("certificate does not hold the member's node_key")
		}
		return nil
	}}
	transport := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: true, DialContext: new(net.Dialer).DialContext}
	return apiv1connect.NewLedgerServiceClient(&http.Client{Transport: transport}, "https://"+address)
}

// callNode times one request to node.
func callNode[Request, Response any](ctx context.Context, r *run, node *ledgerNode,
	method func(context.Context, *Request) (*Response, error), request *Request,
) (*Response, history.Call, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	start := r.getElapsed()
	response, err := method(ctx, request)
	return response, history.Call{NodeID: node.id, Interval: history.Interval{Start: start, End: r.getElapsed()}}, err
}

func (r *run) listNodes() []*ledgerNode { return slices.Clone(*r.nodes.Load()) }

// waitForNodes returns once each member has answered a linearizable read. Like systemd, it restarts a node that exits.
func (r *run) waitForNodes(ctx context.Context) error {
	for _, node := range r.listNodes() {
		err := r.waitUntil(ctx, node.Name+" answers", recoveryTimeout, func() bool {
			r.restartExitedNodes()
			network, _, err := callNode(ctx, r, node, node.api.GetNetwork, &apiv1.GetNetworkRequest{})
			return err == nil && network.GetStatus().GetRevealedRound() > 0
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *run) restartExitedNodes() {
	for _, node := range r.listNodes() {
		r.restartExitedNode(node)
	}
}

func (r *run) restartExitedNode(node *ledgerNode) {
	code, exited := node.GetExitCode()
	if !exited {
		return
	}
	if code == 1 && node.hasDamagedFiles {
		r.logProgress("%s stopped after damage to its files", node.Name)
	} else {
		r.reportFailure("crash", "%s exited with code %d before %v", node.Name, code, r.getElapsed())
	}
	node.hasDamagedFiles = false
	if err := node.Start(); err != nil {
		r.reportFailure("crash", "%v", err)
	}
}
