// Package netfault injects delay, partitions, stalls, resets and half-open connections without privileges, by wrapping
// the dialing side of each TCP connection or UDP socket. An outage holds data back until it ends, as TCP retransmission does.
package netfault

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/streamjury/streamjury/internal/platform/retry"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/sim/scenario"
	"github.com/streamjury/streamjury/internal/sim/timeline"
	"github.com/streamjury/streamjury/internal/sim/workload"
)

// Partition separates MinoritySites from all other sites for a period.
type Partition struct {
	workload.Interval
	MinoritySites []int
	// IsOneWay loses only what the minority sites send.
	IsOneWay bool
}

// Separates reports whether the two sites are on different sides.
func (p Partition) Separates(site, otherSite int) bool {
	return slices.Contains(p.MinoritySites, site) != slices.Contains(p.MinoritySites, otherSite)
}

func (p Partition) blocksDirection(fromSite, toSite int) bool {
	return p.Separates(fromSite, toSite) && (!p.IsOneWay || slices.Contains(p.MinoritySites, fromSite))
}

// Isolation cuts some relays off from one party for a period.
type Isolation struct {
	workload.Interval
	// RelayAddresses holds every listener of the isolated relays.
	RelayAddresses map[string]bool
	Party          scenario.Party
	// IsOneWay loses only what the isolated relays send.
	IsOneWay bool
}

func (i Isolation) blocksDirection(from, to Endpoint) bool {
	isCut := func(relay, other Endpoint) bool {
		return i.RelayAddresses[relay.Address] && (i.Party == scenario.PartyAll || i.Party == other.Party)
	}
	return isCut(from, to) || !i.IsOneWay && isCut(to, from)
}

// Reset ends every connection to some relays at one instant.
type Reset struct {
	At             time.Duration
	RelayAddresses map[string]bool
}

// Endpoint is one end of a connection.
type Endpoint struct {
	Site int
	// Party and Address are empty for a publisher or a subscriber.
	Party   scenario.Party
	Address string
	// LinkFaults are the faults of a dialer's own link.
	workload.LinkFaults
	// ClosesAtOnce lets a dialer's Close pass an outage, so that its peer writes nothing that could never have arrived.
	ClosesAtOnce bool
}

// Network describes the links between processes.
type Network struct {
	// SiteByAddress maps each listener to its site. Connections to other addresses are unchanged.
	SiteByAddress  map[string]int
	PartyByAddress map[string]scenario.Party
	RoundTripTime  time.Duration
	Partitions     []Partition
	Isolations     []Isolation
	Resets         []Reset
	Timeline       *timeline.Timeline
}

// direction is one direction of the link between two endpoints.
type direction struct {
	delay time.Duration
	// outages are disjoint and in time order.
	outages  []workload.Interval
	timeline *timeline.Timeline
	link     *Link
}

func (n *Network) getDirection(from, to Endpoint) *direction {
	outages := slices.Concat(from.Stalls, to.Stalls)
	for _, partition := range n.Partitions {
		if partition.blocksDirection(from.Site, to.Site) {
			outages = append(outages, partition.Interval)
		}
	}
	for _, isolation := range n.Isolations {
		if isolation.blocksDirection(from, to) {
			outages = append(outages, isolation.Interval)
		}
	}
	link := &direction{outages: workload.MergeIntervals(outages), timeline: n.Timeline}
	if from.Site != to.Site {
		link.delay = n.RoundTripTime / 2
	}
	return link
}

// getTransitTime returns the time until data that is sent now arrives.
func (d *direction) getTransitTime() time.Duration {
	if len(d.outages) > 0 {
		now := d.timeline.GetElapsed()
		for _, outage := range d.outages {
			if outage.Contains(now) {
				return outage.End - now + d.delay
			}
		}
	}
	return d.delay
}

// NewDialer returns the dialer of a publisher, a subscriber or a ledger client in site. dial opens the underlying sockets.
func (n *Network) NewDialer(site int, dial transport.DialFunc) transport.DialFunc {
	return n.NewEndpointDialer(Endpoint{Site: site}, dial)
}

// NewEndpointDialer returns the dialer of local.
func (n *Network) NewEndpointDialer(local Endpoint, dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		remoteSite, isKnown := n.SiteByAddress[address]
		if !isKnown {
			return dial(ctx, network, address)
		}
		remote := Endpoint{Site: remoteSite, Party: n.PartyByAddress[address], Address: address}
		outbound, inbound := n.getDirection(local, remote), n.getDirection(remote, local)
		isUnchanged := outbound.delay == 0 && len(outbound.outages)+len(inbound.outages) == 0
		for _, direction := range []*direction{outbound, inbound} { // The TCP handshake needs both directions.
			if network == "udp" {
				break
			} else if err := retry.Sleep(ctx, direction.getTransitTime()); err != nil {
				return nil, &net.OpError{Op: "dial", Net: network, Err: err}
			}
		}
		socket, err := transport.ResolveDial(dial)(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if n.scheduleReset(socket, local, remote); isUnchanged {
			return socket, nil
		}
		return newConnection(socket, outbound, inbound, local.ClosesAtOnce), nil
	}
}

func (n *Network) scheduleReset(socket net.Conn, local, remote Endpoint) {
	times := slices.Clone(local.ResetTimes)
	for _, reset := range n.Resets {
		if reset.RelayAddresses[remote.Address] {
			times = append(times, reset.At)
		}
	}
	now := n.Timeline.GetElapsed()
	if times = slices.DeleteFunc(times, func(at time.Duration) bool { return at <= now }); len(times) == 0 {
		return
	}
	n.Timeline.AfterFunc(slices.Min(times), func() {
		if tcp, isTCP := socket.(interface{ SetLinger(seconds int) error }); isTCP {
			_ = tcp.SetLinger(0) // It fails only when the dialer has closed the socket already.
		}
		_ = socket.Close()
	})
}
