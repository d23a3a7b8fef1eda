package relay

import (
	"net"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/wire"
)

// Interceptor observes and overrides a Server's forwarding, for fault injection and measurement. The Server calls
// it with its mutex held, so calls never overlap; a method must not block or call the Server.
type Interceptor interface {
	// AdmitSubscription is called after authentication. False refuses with CLOSE_CODE_OVERLOADED.
	AdmitSubscription(subscription *SubscriptionInfo) bool
	// InterceptDelivery is called once for each message, checkpoint and probe of each subscription, in order.
	InterceptDelivery(subscription *SubscriptionInfo, delivery Delivery) Decision
	// InterceptProbe is called for a stream peer's probe. A receipt answers it in place of a subscriber's.
	InterceptProbe(probe *apiv1.Probe) *apiv1.Receipt
	// IsStalled is polled about four times a second. True declares the stream stalled to its subscribers;
	// InterceptDelivery still decides on its messages.
	IsStalled(stream protocol.StreamID) bool
}

// AckInterceptor is an optional extension of Interceptor.
type AckInterceptor interface {
	// InterceptAck may modify ack before it is sent.
	InterceptAck(kind SubscriptionKind, ack *apiv1.SubscribeAck)
}

// SubscriptionKind tells who receives a subscription's messages, and for how long.
type SubscriptionKind uint8

const (
	// KindLive is a ticket holder's open-ended subscription.
	KindLive SubscriptionKind = iota
	// KindRepair is a ticket holder's request for a range of retained messages.
	KindRepair
	// KindPeer is a stream peer's Fetch.
	KindPeer
)

// SubscriptionInfo describes one subscription. The Server passes the same pointer to every call about it.
type SubscriptionInfo struct {
	Kind   SubscriptionKind
	Stream protocol.StreamID
	// Slot is 0 for KindPeer.
	Slot protocol.Slot
	// Key is the subscriber key, or the node key for KindPeer.
	Key           identity.PublicKey
	RemoteAddress net.Addr
	StartedAt     time.Time
	// State belongs to the Interceptor.
	State any
}

// DeliveryKind classifies a frame that is due on a subscription.
type DeliveryKind uint8

const (
	// DeliveryLive is a message that arrived after the subscription started.
	DeliveryLive DeliveryKind = iota
	// DeliveryBacklog is a message that was already retained when the subscription started.
	DeliveryBacklog
	// DeliveryCheckpoint is a publisher's heartbeat.
	DeliveryCheckpoint
	// DeliveryProbe is a stream peer's probe.
	DeliveryProbe
)

// Delivery is one frame that is due on a subscription.
type Delivery struct {
	Kind DeliveryKind
	// Frame is shared and valid only during the call; copy it to alter or keep it.
	Frame wire.Frame
	// Now is Config.Now at the start of the batch.
	Now time.Time
}

// Action is what happens to a Delivery.
type Action uint8

const (
	// ActionForward sends the frame.
	ActionForward Action = iota
	// ActionDrop omits the frame.
	ActionDrop
	// ActionConceal omits the frame, and Pong keeps the earlier head until a later message is sent.
	ActionConceal
	// ActionDelay sends the frame, and so every frame behind it, no earlier than Decision.NotBefore.
	ActionDelay
	// ActionReplace sends Decision.Replacement in place of the frame.
	ActionReplace
	// ActionDisconnect closes the subscription with CLOSE_CODE_OVERLOADED.
	ActionDisconnect
)

// Decision is an Interceptor's answer for one Delivery. The zero value forwards.
type Decision struct {
	Action Action
	// NotBefore is on the clock of Config.Now.
	NotBefore time.Time
	// Replacement holds whole frames.
	Replacement []byte
}
