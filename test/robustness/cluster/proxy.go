package cluster

import (
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// Link is one direction of traffic. A nil end stands for every client of a proxy that does not identify its clients.
type Link struct{ From, To *Process }

// connection is one client's connection to a proxy.
type connection struct {
	inbound      net.Conn
	target       *Process
	isDiscarding atomic.Bool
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
		open.isDiscarding.Store(true)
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
	update := func(change int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for _, link := range links {
			c.blockedLinks[link] += change
		}
		c.linksChanged.Broadcast()
	}
	update(1)
	return func() { update(-1) }
}

func (c *Cluster) waitUntilOpen(link Link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.blockedLinks[link] > 0 {
		c.linksChanged.Wait()
	}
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
	}
	outbound, err := net.Dial("tcp", target.Address)
	if err != nil {
		return
	}
	defer outbound.Close()
	open := &connection{inbound: inbound, target: target.Process}
	defer c.registerConnection(open)()
	var group sync.WaitGroup
	group.Go(func() { c.forwardBytes(outbound, inbound, Link{target.Process, source}, &open.isDiscarding) })
	c.forwardBytes(inbound, outbound, Link{source, target.Process}, &open.isDiscarding)
	group.Wait()
}

// forwardBytes checks link after each read, so nothing that is sent after BlockLinks returns passes before the heal.
func (c *Cluster) forwardBytes(from, to net.Conn, link Link, isDiscarding *atomic.Bool) {
	buffer := make([]byte, 16<<10)
	for {
		count, readErr := from.Read(buffer)
		c.waitUntilOpen(link)
		if isDiscarding.Load() {
			if readErr != nil {
				return
			}
		} else if _, err := to.Write(buffer[:count]); err != nil || readErr != nil {
			to.Close()
			return
		}
	}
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
