package relaynode

import (
	"crypto/tls"
	"slices"
	"sync"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/audit/covert"
	"github.com/streamjury/streamjury/internal/audit/sentinel"
	"github.com/streamjury/streamjury/internal/audit/watcher"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/court"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/view"
)

// peerAuditor watches the relay's stream peers. It implements watcher.Role.
type peerAuditor struct {
	config    Config
	node      *Node
	sampler   *covert.Sampler
	watcher   *watcher.Watcher
	forwarder *sentinel.Forwarder

	filterMutex sync.Mutex
	filter      *audit.ForwardingFilter
}

func newPeerAuditor(config Config, node *Node, sampler *covert.Sampler, certificate tls.Certificate) *peerAuditor {
	peers := &peerAuditor{
		config: config, node: node, sampler: sampler, filter: audit.NewForwardingFilter(config.getEpochLength()),
		forwarder: sentinel.NewForwarder(sampler.NewMeteredDial(config.Dial, audit.KindForwardedReport), certificate, sampler.RecordTraffic, config.Logger),
	}
	peers.watcher = watcher.New(watcher.Config{
		Selector: audit.NewPeerMonitor(config.getEpochLength(), covert.NewSecretRandom()), Role: peers,
		Key: config.Key, Client: node.Client, View: node.View, Sampler: sampler, Logger: config.Logger,
	})
	return peers
}

func hasSentinel(sponsor *apiv1.Sponsor) bool {
	return len(sponsor.GetServices().GetSentinelAddresses()) > 0
}

// GetTraffic defers to sentinels only when every one of the relay's sponsors runs one.
func (p *peerAuditor) GetTraffic(snapshot *view.Snapshot) audit.Traffic {
	isWatched := true
	for _, sponsor := range snapshot.Sponsors {
		isWatched = isWatched && hasSentinel(sponsor)
	}
	return audit.NewPeerTraffic(snapshot.Status, isWatched)
}

func (p *peerAuditor) CanAddEvidence(openCase *apiv1.Case) bool {
	return court.NeedsFlag(openCase, protocol.RelayID(p.node.View.GetSnapshot().Relay.GetId()))
}

func (p *peerAuditor) NewTransaction(accusation audit.Accusation) *apiv1.TransactionBody {
	flag := &apiv1.FlagRelay{AccusedId: uint32(accusation.Accused), Charge: accusation.Charge, Samples: accusation.Samples}
	return &apiv1.TransactionBody{Action: &apiv1.TransactionBody_FlagRelay{FlagRelay: flag}}
}

func (p *peerAuditor) handleLossReport(report relay.LossReport) {
	p.sampler.RecordTraffic(audit.KindLossReport, 1, report.Receipt.SizeVT())
	if !p.config.DisablePeerAudit {
		p.addReceipt(report.Route, report.Subscriber, report.Receipt)
	}
}

// addReceipt takes a verified receipt that claims loss at a stream peer.
func (p *peerAuditor) addReceipt(route *apiv1.StreamRoute, subscriber identity.PublicKey, receipt *apiv1.Receipt) {
	snapshot := p.node.View.GetSnapshot()
	isAccused := func(peer *apiv1.RelayEndpoint) bool { return peer.GetRelayId() == receipt.GetRelayId() }
	if receipt.GetRelayId() == 0 || receipt.GetRelayId() == snapshot.Relay.GetId() || !slices.ContainsFunc(route.GetRelays(), isAccused) {
		return
	}
	report := watcher.NewReport(route, subscriber, receipt)
	sponsor := snapshot.Sponsors[protocol.SponsorID(route.GetSponsorId())]
	if !p.watcher.AddReport(report) || !hasSentinel(sponsor) {
		return
	}
	p.filterMutex.Lock()
	now := p.sampler.GetTime()
	p.filter.SetTraffic(now, p.GetTraffic(snapshot))
	isAdmitted := p.filter.AdmitReport(now, report)
	p.filterMutex.Unlock()
	if isAdmitted {
		p.forwarder.ForwardReport(sponsor.GetServices(), receipt)
	}
}
