package overload

import "net/netip"

// Source identifies the callers that share a part of a Queue. The zero value has no limit of its own.
type Source struct {
	prefix netip.Prefix
	name   string
}

// NewAddressSource is NewSource for a host and port.
func NewAddressSource(address string) Source {
	parsed, _ := netip.ParseAddrPort(address) // Any other address has no limit.
	return NewSource(parsed.Addr())
}

// NewSource takes an IPv6 /64 for one source, because one host can use all of it. A loopback address has no limit, because it is usually a proxy's.
func NewSource(host netip.Addr) Source {
	if host = host.Unmap(); host.IsValid() && !host.IsLoopback() {
		return Source{prefix: netip.PrefixFrom(host.WithZone(""), min(host.BitLen(), 64)).Masked()}
	}
	return Source{}
}

// NewNamedSource takes the name of an authenticated caller.
func NewNamedSource(name string) Source { return Source{name: name} }

func (s Source) isLimited() bool { return s != Source{} }
