package netfault

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"syscall"

	"github.com/streamjury/streamjury/internal/platform/transport"
)

// Origin is the kind of client behind a connection. The simulator encodes it in the source port, which stands in
// for the egress addresses of a real network and works however many processes share a machine.
type Origin int

// The origins.
const (
	// OriginRelayAudit is a sample or a probe of a stream peer or a juror.
	OriginRelayAudit Origin = iota
	// OriginSentinelAudit is a sample of a sentinel.
	OriginSentinelAudit
	// OriginExempt is a subscriber whose loss is not its relay's: a slow reader, one with a bad link, or an adversary's own.
	OriginExempt
	// OriginOther is any connection from an ephemeral port.
	OriginOther
)

const (
	// The default audit ports lie between the simulator's listeners and the ephemeral range of Linux and macOS.
	defaultAuditPort = 16384
	portsPerOrigin   = 5400
	// maxBindAttempts bounds the search for a source port that is free for one destination.
	maxBindAttempts = 64
)

// firstAuditPort keeps the audit ports out of the ephemeral range, or subscribers would be taken for auditors. Machines
// of one run must have the same range.
var firstAuditPort = func() int {
	portRange, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Without the file, the default applies.
	return chooseFirstAuditPort(string(portRange))
}()

// chooseFirstAuditPort takes the first and the last ephemeral port, separated by white space.
func chooseFirstAuditPort(portRange string) int {
	const portCount = int(OriginOther) * portsPerOrigin
	var first, last int
	if _, err := fmt.Sscan(portRange, &first, &last); err != nil || first >= defaultAuditPort+portCount || last+portCount > math.MaxUint16 {
		return defaultAuditPort
	}
	return max(defaultAuditPort, last+1)
}

// GetOrigin classifies a connection by its remote address.
func GetOrigin(remoteAddress net.Addr) Origin {
	address, isTCP := remoteAddress.(*net.TCPAddr)
	if !isTCP || address.Port < firstAuditPort {
		return OriginOther
	}
	return min(Origin((address.Port-firstAuditPort)/portsPerOrigin), OriginOther)
}

// NewOriginDialer returns a dialer whose connections have origin.
func NewOriginDialer(origin Origin) transport.DialFunc {
	if origin == OriginOther {
		return transport.NewDialer().DialContext
	}
	return func(ctx context.Context, network, address string) (connection net.Conn, err error) {
		for range maxBindAttempts {
			port := firstAuditPort + int(origin)*portsPerOrigin + rand.IntN(portsPerOrigin)
			dialer := transport.NewDialer()
			dialer.LocalAddr, dialer.Control = &net.TCPAddr{Port: port}, enableAddressReuse
			connection, err = dialer.DialContext(ctx, network, address)
			if !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, syscall.EADDRNOTAVAIL) {
				break
			}
		}
		return connection, err
	}
}

func enableAddressReuse(_, _ string, socket syscall.RawConn) (err error) {
	controlError := socket.Control(func(descriptor uintptr) {
		err = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	})
	return errors.Join(controlError, err)
}
