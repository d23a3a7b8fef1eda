package datapath_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// partition resets the connections between hosts on different sides. A relay's host is its address. A host without a side,
// such as an issuer, reaches every other. The zero value connects all hosts.
type partition struct {
	mutex       sync.Mutex
	sides       map[string]int
	connections []hostConnection
}

type hostConnection struct {
	net.Conn
	source, target string
}

func (p *partition) isCutLocked(connection hostConnection) bool {
	source, hasSource := p.sides[connection.source]
	target, hasTarget := p.sides[connection.target]
	return hasSource && hasTarget && source != target
}

// setSides heals the partition when sides is nil.
func (p *partition) setSides(sides map[string]int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sides = maps.Clone(sides)
	p.connections = slices.DeleteFunc(p.connections, func(connection hostConnection) bool { return p.isCutLocked(connection) && connection.Close() == nil })
}

func (p *partition) newDialer(source string) transport.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		connection := hostConnection{Conn: socket, source: source, target: address}
		if p.isCutLocked(connection) {
			return nil, errors.Join(fmt.Errorf("%s is cut off from %s", source, address), socket.Close())
		}
		p.connections = append(p.connections, connection)
		return socket, nil
	}
}
