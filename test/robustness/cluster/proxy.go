package cluster

import (
	"io"
	"maps"
	"net"
	"os"
	"slices"

	"github.com/streamjury/streamjury/internal/sim/netfault"
)

// Link is one direction of traffic. A nil end stands for every client of a proxy that does not identify its clients.
type Link struct{ From, To *Process }

// connection is one client's connection to a proxy.
type connection struct {
	inbound  net.Conn
	target   *Process
	outbound *netfault.Connection
}

// Endpoint is a listener behind a proxy.
type Endpoint struct {
	Process *Process
	Address string
}

func (c *Cluster) listConnections(source *Process, targets []*Process) []*connection {
	c.mutex.Lock()
	connections := slices.Collect(maps.Keys(c.connections))
	c.mutex.Unlock()
	inodes := listSocketInodes(os.Getpid())
	if source != nil {
		inodes = source.listSocketInodes()
	}
	return slices.DeleteFunc(connections, func(open *connection) bool {
		return !slices.Contains(targets, open.target) || !inodes[findClientInode(open.inbound)]
	})
}

// DiscardTraffic makes the open connections between source and targets half-open, and returns their number: they lose
// all further bytes, and neither end learns when the other closes. New connections are unaffected. A nil source
// selects the connections of the calling program.
func (c *Cluster) DiscardTraffic(source *Process, targets []*Process) (connectionCount int) {
	connections := c.listConnections(source, targets)
	for _, open := range connections {
		open.outbound.MakeHalfOpen()
	}
	return len(connections)
}

// RedirectLinks closes the connections of links, and forwards their new ones to endpoint until restore is called. It
// affects only proxies that identify their clients.
func (c *Cluster) RedirectLinks(links []Link, endpoint Endpoint) (restore func()) {
	for _, link := range links {
		c.mutex.Lock()
		c.redirects[link] = endpoint
		c.mutex.Unlock()
		for _, open := range c.listConnections(link.From, []*Process{link.To}) {
			open.inbound.Close()
		}
	}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, link := range links {
			delete(c.redirects, link)
		}
	}
}

func (c *Cluster) registerConnection(open *connection) (unregister func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.connections[open] = struct{}{}
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.connections, open)
	}
}

// BlockLinks holds all traffic on links until the returned function is called. As in a real partition, connections
// stay open and nothing is reset.
func (c *Cluster) BlockLinks(links []Link) (heal func()) {
	var heals []func()
	for _, link := range links {
		heals = append(heals, c.resolveLink(link).Block())
	}
	return func() {
		for _, healLink := range heals {
			healLink()
		}
	}
}

// resolveLink creates the injector's link at its first use.
func (c *Cluster) resolveLink(link Link) *netfault.Link {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.links[link] == nil {
		c.links[link] = new(netfault.Link)
	}
	return c.links[link]
}

// StartProxy returns a public address that forwards to target at listenAddress. With identifiesClients, the proxy
// accepts only this cluster's processes, and blocks each one's traffic separately.
func (c *Cluster) StartProxy(target *Process, listenAddress string, identifiesClients bool) (string, error) {
	listener, err := net.Listen("tcp", c.AllocateAddress())
	if err != nil {
		return "", err
	}
	c.mutex.Lock()
	c.listeners = append(c.listeners, listener)
	c.mutex.Unlock()
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go c.serveConnection(inbound, Endpoint{target, listenAddress}, identifiesClients)
		}
	}()
	return listener.Addr().String(), nil
}

// IdentifyClient makes every proxy tell the later connections of process apart, so that links with it can be blocked.
func (c *Cluster) IdentifyClient(process *Process) { c.identifiedClient.Store(process) }

func (c *Cluster) serveConnection(inbound net.Conn, target Endpoint, identifiesClients bool) {
	defer inbound.Close()
	var source *Process
	if identifiesClients {
		if source = c.findClient(inbound); source == nil {
			return
		}
		c.mutex.Lock()
		if endpoint, isRedirected := c.redirects[Link{source, target.Process}]; isRedirected {
			target = endpoint
		}
		c.mutex.Unlock()
	} else if identified := c.identifiedClient.Load(); identified != nil && identified.listSocketInodes()[findClientInode(inbound)] {
		source = identified
	}
	socket, err := net.Dial("tcp", target.Address)
	if err != nil {
		return
	}
	outbound := netfault.WrapSocket(socket, c.resolveLink(Link{source, target.Process}), c.resolveLink(Link{target.Process, source}))
	defer c.registerConnection(&connection{inbound: inbound, outbound: outbound, target: target.Process})()
	go func() {
		defer outbound.Close()
		_, _ = io.Copy(outbound, inbound)
		// After a failed write, the client learns of the close only through the opposite link.
		_, _ = io.Copy(io.Discard, inbound)
	}()
	_, _ = io.Copy(inbound, outbound)
}

// findClient returns the process that dialed inbound. All processes dial from 127.0.0.1, so only the socket's owner
// tells them apart.
func (c *Cluster) findClient(inbound net.Conn) *Process {
	inode := findClientInode(inbound)
	for _, process := range c.ListProcesses() {
		if process.listSocketInodes()[inode] {
			return process
		}
	}
	return nil
}

func findClientInode(inbound net.Conn) string {
	return findSocketInode(inbound.RemoteAddr().(*net.TCPAddr), inbound.LocalAddr().(*net.TCPAddr))
}
