package cluster

import (
	"maps"
	"net"
	"slices"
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

// DiscardTraffic makes the open connections between source and targets lose all further bytes, and returns their
// number. New connections are unaffected.
func (c *Cluster) DiscardTraffic(source *Process, targets []*Process) (connectionCount int) {
	c.mutex.Lock()
	connections := slices.Collect(maps.Keys(c.connections))
	c.mutex.Unlock()
	connections = slices.DeleteFunc(connections, func(open *connection) bool {
		return !slices.Contains(targets, open.target) || c.findClient(open.inbound) != source
	})
	for _, open := range connections {
		open.isDiscarding.Store(true)
	}
	return len(connections)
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
			go c.serveConnection(inbound, target, listenAddress, identifiesClients)
		}
	}()
	return listener.Addr().String(), nil
}

func (c *Cluster) serveConnection(inbound net.Conn, target *Process, listenAddress string, identifiesClients bool) {
	defer inbound.Close()
	outbound, err := net.Dial("tcp", listenAddress)
	if err != nil {
		return
	}
	defer outbound.Close()
	var source *Process
	if identifiesClients {
		if source = c.findClient(inbound); source == nil {
			return
		}
	}
	open := &connection{inbound: inbound, target: target}
	defer c.registerConnection(open)()
	go c.forwardBytes(outbound, inbound, Link{target, source}, &open.isDiscarding)
	c.forwardBytes(inbound, outbound, Link{source, target}, &open.isDiscarding)
}

// forwardBytes checks link after each read, so nothing that is sent after BlockLinks returns passes before the heal.
func (c *Cluster) forwardBytes(from, to net.Conn, link Link, isDiscarding *atomic.Bool) {
	defer to.Close()
	buffer := make([]byte, 16<<10)
	for {
		count, readErr := from.Read(buffer)
		c.waitUntilOpen(link)
		if isDiscarding.Load() {
			count = 0
		}
		if _, err := to.Write(buffer[:count]); err != nil || readErr != nil {
			return
		}
	}
}

// findClient returns the process that dialed inbound. All processes dial from 127.0.0.1, so only the socket's owner
// tells them apart.
func (c *Cluster) findClient(inbound net.Conn) *Process {
	inode := findSocketInode(inbound.RemoteAddr().(*net.TCPAddr), inbound.LocalAddr().(*net.TCPAddr))
	for _, process := range c.ListProcesses() {
		if inode != "" && process.ownsSocket(inode) {
			return process
		}
	}
	return nil
}
