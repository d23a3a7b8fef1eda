package transport

import (
	"context"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"
)

const (
	// addressInterval is the head start of each address of a host over the next, as in RFC 8305.
	addressInterval = 250 * time.Millisecond
	// maxKnownHosts holds a name for each relay of the largest network.
	maxKnownHosts = 8192
)

// hostResolver is shared by the dials of a process.
type hostResolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	// lastAddresses applies only while a lookup is slow. Keys authenticate every peer, so an outdated address is safe.
	lastAddresses *lru.Cache[string, []string]
}

var defaultResolver = newHostResolver(net.DefaultResolver.LookupHost)

func newHostResolver(lookUpHost func(context.Context, string) ([]string, error)) *hostResolver {
	lastAddresses, _ := lru.New[string, []string](maxKnownHosts) // It fails only for a size below 1.
	return &hostResolver{lookUpHost: lookUpHost, lastAddresses: lastAddresses}
}

type pendingLookupsKey struct{}

// CountPendingLookups returns a context whose dials count toward pendingCount while they wait for a name server.
func CountPendingLookups(ctx context.Context, pendingCount *atomic.Int32) context.Context {
	return context.WithValue(ctx, pendingLookupsKey{}, pendingCount)
}

func countLookup(ctx context.Context) (endLookup func()) {
	pendingCount, exists := ctx.Value(pendingLookupsKey{}).(*atomic.Int32)
	if !exists {
		return func() {}
	}
	pendingCount.Add(1)
	return func() { pendingCount.Add(-1) }
}

// resolveHost lets a lookup outlast ctx, until the resolver's own timeout, so that the caller's next attempt has the result.
func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	defer countLookup(ctx)()
	results := r.lookups.DoChan(host, func() (any, error) {
		addresses, err := r.lookUpHost(context.WithoutCancel(ctx), host)
		if err == nil {
			r.lastAddresses.Add(host, addresses)
		}
		return addresses, err
	})
	for slow := time.After(addressInterval); ; {
		select {
		case result := <-results:
			return result.Val.([]string), result.Err
		case <-ctx.Done():
			return nil, &net.DNSError{Name: host, Err: "no answer: " + ctx.Err().Error(), UnwrapErr: ctx.Err()}
		case <-slow:
			if addresses, exists := r.lastAddresses.Get(host); exists {
				return addresses, nil
			}
		}
	}
}

// DialAllAddresses resolves a host name, and runs dial for each of its addresses until one connects. net.Dialer tries
// the addresses of one family in turn, so one that answers nothing hides the others.
func DialAllAddresses(dial DialFunc) DialFunc { return defaultResolver.wrapDial(dial) }

func (r *hostResolver) wrapDial(dial DialFunc) DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		host, port, err := net.SplitHostPort(address)
		if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil || host == "" {
			return dial(ctx, network, address)
		}
		hosts, err := r.resolveHost(ctx, host)
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: network, Err: err}
		}
		return raceDials(ctx, len(hosts), func(ctx context.Context, index int) (net.Conn, error) {
			return dial(ctx, network, net.JoinHostPort(hosts[index], port))
		})
	}
}

// raceDials starts each dial when the one before fails or is slow. If all fail, it returns the error of the first.
func raceDials(ctx context.Context, count int, dial func(ctx context.Context, index int) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		index  int
		socket net.Conn
		err    error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	var firstErr error = &net.AddrError{Err: "no address"}
	for startedCount, failedCount := 0, 0; failedCount < count; {
		var slow <-chan time.Time
		if index := startedCount; index < count {
			startedCount, slow = startedCount+1, time.After(addressInterval)
			go func() {
				socket, err := dial(ctx, index)
				select {
				case results <- result{index, socket, err}:
				case <-returned:
					if err == nil {
						_ = socket.Close()
					}
				}
			}()
		}
		select {
		case <-slow:
		case ended := <-results:
			if ended.err == nil {
				return ended.socket, nil
			}
			if failedCount++; ended.index == 0 {
				firstErr = ended.err
			}
		}
	}
	return nil, firstErr
}
