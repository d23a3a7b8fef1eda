package role

import (
	"bytes"
	"encoding/binary"
	"sync"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/audit"
	"github.com/streamjury/streamjury/internal/identity"
	"github.com/streamjury/streamjury/internal/ledger/genesis"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/relay"
	"github.com/streamjury/streamjury/internal/sim/adversary"
	"github.com/streamjury/streamjury/internal/sim/netfault"
	"github.com/streamjury/streamjury/internal/sim/plan"
	"github.com/streamjury/streamjury/internal/sim/record"
	"github.com/streamjury/streamjury/internal/sim/workload"
	"github.com/streamjury/streamjury/internal/wire"
)

// interceptor implements relay.Interceptor: it applies an adversary.Policy and records what the relay dropped.
type interceptor struct {
	env            *environment
	nodeKey        identity.PrivateKey
	networkID      protocol.NetworkID
	refusesRepairs bool

	mutex  sync.Mutex
	policy adversary.Policy
	// dropper is nil for an honest relay; otherwise it is the policy.
	dropper *adversary.Dropper
	// countsFrom is the start of the time that the relay's record covers.
	countsFrom   time.Duration
	hasDropped   bool
	loads        []adversary.StreamLoad
	padding      *receiptPadder
	earlierFrame map[protocol.StreamID]wire.Frame
}

func newInterceptor(env *environment, seed workload.Seed) *interceptor {
	isLossy := env.plan.Pool.Relays[env.process.Index].IsLossy
	return &interceptor{
		env: env, nodeKey: env.plan.GetProcessKey(plan.RoleRelay, env.process.Index), networkID: genesis.GetNetworkID(env.plan.Genesis),
		policy: adversary.NewLink(adversary.NewLinkConfig(env.plan.Scenario, isLossy), seed),
	}
}

func (i *interceptor) setStreams(loads []adversary.StreamLoad) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.loads = loads
	i.policy.SetStreams(loads)
}

func (i *interceptor) setAccused(isAccused bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.dropper != nil {
		i.dropper.SetAccused(i.env.timeline.GetElapsed(), isAccused)
	}
}

// setDropper replaces the honest policy. keepsFrames retains a message of each stream for replays.
func (i *interceptor) setDropper(dropper *adversary.Dropper, start time.Duration, padding *receiptPadder, keepsFrames bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.policy, i.dropper, i.countsFrom, i.padding = dropper, dropper, start, padding
	if keepsFrames {
		i.earlierFrame = map[protocol.StreamID]wire.Frame{}
	}
	dropper.SetStreams(i.loads)
}

func (i *interceptor) shouldLeave() bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.dropper.ShouldLeave(i.env.timeline.GetElapsed())
}

func (i *interceptor) hasAvailabilityLocked(now time.Duration, availability adversary.Availability) bool {
	if i.dropper == nil || i.dropper.GetAvailability(now) != availability {
		return false
	}
	i.recordFirstDropLocked(now)
	return true
}

func (i *interceptor) recordFirstDropLocked(now time.Duration) {
	if i.dropper == nil || i.hasDropped {
		return
	}
	i.hasDropped = true
	i.env.recorder.Update(func(measurements *record.Measurements) {
		counted := measurements.Relays[i.env.process.Index]
		counted.FirstDropAt = &now
		for _, load := range i.loads {
			counted.AssignedPerS += load.DeliveriesPerS
		}
		measurements.Relays[i.env.process.Index] = counted
	})
}

// AdmitSubscription implements relay.Interceptor.
func (i *interceptor) AdmitSubscription(subscription *relay.SubscriptionInfo) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if i.refusesRepairs && subscription.Kind != relay.KindLive {
		return false
	}
	return !i.hasAvailabilityLocked(i.env.timeline.GetElapsed(), adversary.Refusing)
}

// IsStalled implements relay.Interceptor.
func (i *interceptor) IsStalled(protocol.StreamID) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.hasAvailabilityLocked(i.env.timeline.GetElapsed(), adversary.Stalled)
}

// InterceptProbe implements relay.Interceptor.
func (i *interceptor) InterceptProbe(probe *apiv1.Probe) *apiv1.Receipt {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.env.observeAudit(audit.KindProbe, 1)
	if i.padding == nil || !i.dropper.ShouldPadReceipts(i.env.timeline.GetElapsed()) {
		return nil
	}
	return i.padding.signReceipt(probe)
}

// InterceptDelivery implements relay.Interceptor.
func (i *interceptor) InterceptDelivery(subscription *relay.SubscriptionInfo, delivery relay.Delivery) relay.Decision {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	now, stream, origin := i.env.timeline.GetElapsed(), i.env.plan.GetStream(subscription.Stream), netfault.GetOrigin(subscription.RemoteAddress)
	due := adversary.Delivery{
		Now: now, Stream: subscription.Stream, SubscriberID: binary.LittleEndian.Uint64(subscription.Key[:]),
		SubscribedAt: now - delivery.Now.Sub(subscription.StartedAt),
		IsSynthetic:  delivery.Kind == relay.DeliveryCheckpoint || delivery.Kind == relay.DeliveryProbe,
		IsRecognized: subscription.Kind == relay.KindPeer || origin == netfault.OriginRelayAudit,
	}
	if i.dropper != nil && stream != nil && stream.MessagesPerS > 0 {
		due.RateRatio = stream.GetRate(int(now/time.Second)) / stream.MessagesPerS
	}
	decision := i.convertActionLocked(i.policy.DecideDelivery(due), stream, delivery.Frame)
	if i.hasAvailabilityLocked(now, adversary.Refusing) {
		decision = relay.Decision{Action: relay.ActionDisconnect}
	}
	isDropped := decision.Action != relay.ActionForward
	if isDropped {
		i.recordFirstDropLocked(now)
	} else if i.earlierFrame != nil && !due.IsSynthetic {
		i.earlierFrame[subscription.Stream] = append(i.earlierFrame[subscription.Stream][:0], delivery.Frame...)
	}
	if subscription.Kind == relay.KindLive && origin == netfault.OriginOther {
		i.recordDeliveryLocked(now, delivery.Kind, isDropped)
	}
	if isSent := !isDropped || decision.Action == relay.ActionReplace; isSent && delivery.Kind == relay.DeliveryProbe {
		i.env.observeAudit(audit.KindProbe, 1)
	} else if isSent && !due.IsSynthetic && origin != netfault.OriginOther {
		i.env.observeAudit(audit.KindDelivery, 1)
	}
	return decision
}

func (i *interceptor) recordDeliveryLocked(now time.Duration, kind relay.DeliveryKind, isDropped bool) {
	if kind == relay.DeliveryCheckpoint && !isDropped {
		i.env.recorder.AddToSeries(record.SeriesHeartbeats, 1)
	}
	if kind != relay.DeliveryLive || now < i.countsFrom {
		return
	}
	i.env.recorder.Update(func(measurements *record.Measurements) {
		counted := measurements.Relays[i.env.process.Index]
		counted.OwedCount++
		if isDropped {
			counted.DroppedCount++
		}
		measurements.Relays[i.env.process.Index] = counted
	})
}

func (i *interceptor) convertActionLocked(action adversary.Action, stream *workload.Stream, frame wire.Frame) relay.Decision {
	switch action {
	case adversary.Forward:
		return relay.Decision{}
	case adversary.Conceal:
		return relay.Decision{Action: relay.ActionConceal}
	}
	message, err := frame.DecodeMessage()
	if err != nil || stream == nil {
		return relay.Decision{Action: relay.ActionDrop}
	}
	var replacement []byte
	switch action {
	case adversary.Delay:
		return relay.Decision{Action: relay.ActionDelay, NotBefore: message.GetPublishTime().Add(adversary.GetLateDelay(stream.Tier.DeadlineS.Duration()))}
	case adversary.Alter:
		replacement = bytes.Clone(frame)
		replacement[len(replacement)-1]++
	case adversary.Forge:
		message.Payload = []byte("forged by the relay")
		replacement = wire.SignMessage(i.nodeKey, i.networkID, message)
	case adversary.Replay:
		if earlier := i.earlierFrame[message.Stream]; !bytes.Equal(earlier, frame) {
			replacement = bytes.Clone(earlier)
		}
	}
	if len(replacement) == 0 {
		return relay.Decision{Action: relay.ActionDrop}
	}
	return relay.Decision{Action: relay.ActionReplace, Replacement: replacement}
}
