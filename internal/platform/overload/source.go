package overload

import "net/netip"

// Source identifies the callers that share a part of a Queue. The zero value has no limit of its own.
type Source struct {
	prefix netip.Prefix
	name   string
}

// NewAddressSource takes a host and port. An IPv6 /64 is one source, because one host can use all of it. A loopback
// address has no limit, because it is usually a proxy's.
func NewAddressSource(address string) Source {
	parsed, err := netip.ParseAddrPort(address)
	if host := parsed.Addr().Unmap(); err == nil && !host.IsLoopback() {
		return Source{prefix: netip.PrefixFrom(host.WithZone(""), min(host.BitLen(), 64)).Masked()}
	}
	return Source{}
}

// NewNamedSource takes the name of an authenticated caller.
func NewNamedSource(name string) Source { return Source{name: name} }

func (s Source) isLimited() bool { return s != Source{} }
