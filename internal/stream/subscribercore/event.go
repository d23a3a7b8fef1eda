package subscribercore

import (
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/ticket"
	"github.com/streamjury/streamjury/internal/protocol/wire"
)

// Route is what a Subscription needs of a grant.
type Route struct {
	Timing
	// Relays has the primary first, and then the backups in the order of the ticket's slot.
	Relays []protocol.RelayID
	// LaunchTime is the start of epoch 1 in network time, or 0.
	LaunchTime protocol.Timestamp
	MayReport  bool
	// HasNewKeys is true when frames or tickets verify differently than under the previous Route.
	HasNewKeys bool
	// HasNewPublisherKey is true when the key of every earlier frame has been replaced.
	HasNewPublisherKey bool
	// HasNewStream is true when the earlier routes belong to a stream that had closed before the subscription began.
	HasNewStream bool
	// IsStale is true when the issuer has no contact with the ledger, so that the stream may have moved to other relays.
	IsStale bool
	// LastRun is set when the stream has closed, and implies EventStreamClosed.
	LastRun *LastRun
	// RestoredGeneration, unless 0, is that of a restore of the ledger after which no publisher has registered.
	RestoredGeneration wire.Generation
	// No run through OverlapEndedGeneration can confirm a further message, whatever its last frame states.
	OverlapEndedGeneration wire.Generation
}

// LastRun is the ledger's record of a closed stream's last run.
type LastRun struct {
	RunID wire.RunID
	// HasEnd is true when the next two fields hold the run's end.
	HasEnd          bool
	LastSequence    protocol.Sequence
	UncertainBefore wire.Generation
}

// EventKind selects the fields of an Event that are set.
type EventKind uint8

const (
	// EventTick is due at Subscription.GetWakeTime.
	EventTick EventKind = iota
	// EventRoute follows each grant, and is the first event: Route.
	EventRoute
	// EventLink is an event of the link that the last ActionDial for Relay opened: Relay, Link.
	EventLink
	// EventPause means that the application's queue is full. The driver reads no link until EventResume.
	EventPause
	// EventResume ends a pause.
	EventResume
	// EventStreamClosed means that the issuer no longer knows the stream. ActionEnd follows once the relays are drained.
	EventStreamClosed
	// EventClose ends the subscription at once.
	EventClose
)

// Event is an input of a Subscription.
type Event struct {
	Kind  EventKind
	Relay protocol.RelayID
	Link  LinkEvent
	Route *Route
}

// ActionKind selects the fields of an Action that are set.
type ActionKind uint8

const (
	// ActionDial opens a link: Relay, Mode, IsRedundant. The driver queues the link's frames until it is open. For a relay
	// that has left the route it replaces any present link, and uses the relay's last endpoint.
	ActionDial ActionKind = iota
	// ActionClose closes a link, whose further events the driver discards: Relay.
	ActionClose
	// ActionSetMode sends a SetMode: Relay, Mode.
	ActionSetMode
	// ActionPing sends a Ping: Relay.
	ActionPing
	// ActionRepair sends a Repair: Relay, After, Until.
	ActionRepair
	// ActionReport sends Relay a loss report about the primary: Relay, Service.
	ActionReport
	// ActionStart states that every message above After will be delivered, or covered by an ActionGap. With IsUncertain an
	// ActionGap follows at once, which a subscription that resumes above After would not report.
	ActionStart
	// ActionDeliver passes a batch's messages above After to the application: Relay, Header, Frame, After.
	ActionDeliver
	// ActionGap tells the application of lost messages: After, Until, IsUncertain (there may have been none).
	ActionGap
	// ActionFault names a link's fault, which a new grant may resolve: Relay, Fault.
	ActionFault
	// ActionClaim closes the record of a primary with loss in an epoch: Relay, Claim.
	ActionClaim
	// ActionEnd is the last action.
	ActionEnd
	// ActionSetRedundant tells a relay whether another feed delivers the stream too: Relay, IsRedundant.
	ActionSetRedundant
)

// Claim is the basis of a withholding receipt.
type Claim struct {
	Epoch protocol.Epoch
	// Duration is the time in Epoch for which the relay was the primary.
	Duration time.Duration
	Loss     ticket.EpochLoss
}

// Action is an output of a Subscription.
type Action struct {
	Kind         ActionKind
	Fault        Fault
	IsUncertain  bool
	IsRedundant  bool
	Relay        protocol.RelayID
	Mode         Mode
	After, Until protocol.Sequence
	Header       wire.Header
	Frame        wire.Frame
	Service      Service
	Claim        Claim
}

// Counters sums the valid batches that a Subscription's links received.
type Counters struct {
	// RepairedMessages were first received in answer to a Repair.
	RepairedMessages uint64
	// DuplicateMessages and DuplicateBytes were received before.
	DuplicateMessages, DuplicateBytes uint64
	// Failovers counts the times that the primary began to fail.
	Failovers uint64
}
