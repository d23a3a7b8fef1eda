package protocol

import "cmp"

// DefaultRelayCapacity is the number of subscriptions of a relay that declares no capacity.
const DefaultRelayCapacity = 16_000

// GetRelayCapacity returns the number of subscriptions that a relay's capacity field stands for.
func GetRelayCapacity(declared uint32) uint32 { return cmp.Or(declared, DefaultRelayCapacity) }
