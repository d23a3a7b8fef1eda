package workload

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/sim/scenario"
)

const (
	// minLifetime bounds the rate at which one subscriber is replaced.
	minLifetime = time.Second
	// withholdingLimitRatio is a billed account's withholding limit over the mean pay per billed account.
	withholdingLimitRatio = 5
)

// Subscriber is one planned subscriber. When its lifetime ends, a new identity takes over its subscriptions.
type Subscriber struct {
	// Index counts the regular subscribers, then those of audience changes, then the cartel's.
	Index         int
	Subscriptions []Subscription
	SignsReceipts bool
	IsSlow        bool
	IsCartel      bool
	HasBadLink    bool
	UsesWebSocket bool
	// IsBilled marks an account whose token has the limit of GetWithholdingLimit.
	IsBilled bool
}

// Subscription is a subscriber's interest in one stream.
type Subscription struct {
	Stream *Stream
	// Periods are the intervals in which it is subscribed; a subscription from set-up starts at -Never.
	Periods []Interval
}

// audienceChange is the effect of one audience_change occurrence on one stream.
type audienceChange struct {
	stream *Stream
	event  scenario.Event
	// count is the number of subscribers that arrive, or that leave when the factor is below 1.
	count int
	// endIndex is the Subscriber.Index after the last arrival.
	endIndex int
}

// Audience derives any subscriber in logarithmic time, from memory proportional to the number of streams.
type Audience struct {
	config  *scenario.Scenario
	streams []Stream
	seed    Seed
	// subscriptionEnds[i] is the number of regular subscriptions of streams 0 to i. Regular subscriber n holds
	// the subscriptions n, n + count, n + 2 count and so on, which belong to distinct streams.
	subscriptionEnds []int
	arrivals         []audienceChange
	departures       map[int][]audienceChange
	cartelStart      int
	cartelCount      int
	// hotStreams holds the streams of scenario.PlacementHotStreams.
	hotStreams []*Stream
}

// NewAudience distributes the subscriptions of streams over the subscribers of config.
func NewAudience(config *scenario.Scenario, streams []Stream) *Audience {
	audience := &Audience{
		config:           config,
		streams:          streams,
		seed:             Seed(config.Seed).DeriveNamed("audience"),
		subscriptionEnds: make([]int, len(streams)),
		departures:       map[int][]audienceChange{},
		cartelStart:      config.Subscribers.Count,
	}
	total := 0
	for index := range streams {
		total += streams[index].SubscriberCount
		audience.subscriptionEnds[index] = total
	}
	for index, event := range config.ListOccurrences(scenario.EventAudienceChange) {
		for _, stream := range SelectFraction(audience.seed.DeriveNamed("change").Derive(index), filterTier(streams, event.Tier), event.StreamFraction) {
			change := audienceChange{stream: stream, event: event, count: int(math.Round(math.Abs(event.Factor-1) * float64(stream.SubscriberCount)))}
			if event.Factor < 1 {
				audience.departures[stream.Index] = append(audience.departures[stream.Index], change)
				continue
			}
			audience.cartelStart += change.count
			change.endIndex = audience.cartelStart
			audience.arrivals = append(audience.arrivals, change)
		}
	}
	if total > 0 {
		audience.cartelCount = int(math.Round(config.Cartel.SubscriberShare * float64(config.Subscribers.Count)))
	}
	if config.Cartel.SubscriberPlacement == scenario.PlacementHotStreams {
		ranked := filterTier(streams, "")
		slices.SortStableFunc(ranked, func(a, b *Stream) int { return cmp.Compare(b.GetDeliveriesPerS(), a.GetDeliveriesPerS()) })
		audience.hotStreams = ranked[:cmp.Or(config.Cartel.SubscriberStreamCount, (len(ranked)+99)/100)]
	}
	return audience
}

// CountSubscribers returns the number of planned subscribers of all kinds.
func (a *Audience) CountSubscribers() int { return a.cartelStart + a.cartelCount }

// CountRegularSubscriptions returns the number of subscriptions that the tiers define.
func (a *Audience) CountRegularSubscriptions() int { return a.subscriptionEnds[len(a.streams)-1] }

// CountSubscriptions returns an upper bound of the number of simultaneous subscriptions.
func (a *Audience) CountSubscriptions() int {
	return a.CountRegularSubscriptions() + a.CountSubscribers() - a.config.Subscribers.Count
}

// GetSubscriber returns the subscriber with the given index, which is below CountSubscribers.
func (a *Audience) GetSubscriber(index int) Subscriber {
	seed := a.seed.Derive(index)
	subscriber := Subscriber{
		Index:         index,
		SignsReceipts: seed.DeriveNamed("receipts").GetUniform() >= a.config.Subscribers.NoReceiptFraction,
		IsSlow:        seed.DeriveNamed("slow").GetUniform() < a.config.Subscribers.SlowFraction,
		HasBadLink:    seed.DeriveNamed("bad_link").GetUniform() < a.config.Subscribers.BadLinkFraction,
		UsesWebSocket: seed.DeriveNamed("websocket").GetUniform() < a.config.Subscribers.WebSocketFraction,
		IsBilled:      seed.DeriveNamed("billed").GetUniform() < a.config.Subscribers.BilledFraction,
	}
	switch {
	case index < a.config.Subscribers.Count:
		for position := index; position < a.CountRegularSubscriptions(); position += a.config.Subscribers.Count {
			subscriber.Subscriptions = append(subscriber.Subscriptions, a.getRegularSubscription(position))
		}
	case index < a.cartelStart:
		change := a.arrivals[sort.Search(len(a.arrivals), func(i int) bool { return a.arrivals[i].endIndex > index })]
		period := change.getPeriod(change.endIndex - 1 - index)
		subscriber.Subscriptions = []Subscription{{Stream: change.stream, Periods: []Interval{period}}}
	default:
		subscriber = Subscriber{
			Index: index, IsCartel: true, SignsReceipts: true, IsBilled: seed.DeriveNamed("billed").GetUniform() < a.config.Cartel.BilledFraction,
			Subscriptions: []Subscription{{Stream: a.selectLiarStream(index), Periods: []Interval{{Start: -Never, End: Never}}}},
		}
	}
	return subscriber
}

// selectLiarStream treats scenario.PlacementChase as spread. The streams of the flag targets depend on the beacon,
// so the driver moves those liars once it knows the routes.
func (a *Audience) selectLiarStream(index int) *Stream {
	if len(a.hotStreams) > 0 {
		return a.hotStreams[index%len(a.hotStreams)]
	}
	seed := a.seed.Derive(index)
	if streamCount := a.config.Cartel.SubscriberStreamCount; streamCount > 0 {
		seed = a.seed.DeriveNamed("cartel_stream").Derive(index % streamCount)
	}
	// A random regular subscription selects a stream in proportion to its audience.
	return a.findStream(int(seed.GetUniform() * float64(a.CountRegularSubscriptions())))
}

// GetWithholdingLimit returns the most that one billed account's receipts can withhold in an epoch.
func (a *Audience) GetWithholdingLimit() protocol.Amount {
	accountCount := a.config.Subscribers.BilledFraction*float64(min(a.config.Subscribers.Count, a.CountRegularSubscriptions())) +
		a.config.Cartel.BilledFraction*float64(a.cartelCount)
	var pay float64
	for _, tier := range a.config.Tiers {
		pay += float64(tier.Count) * float64(tier.PayPerEpoch)
	}
	return protocol.Amount(math.Ceil(withholdingLimitRatio * pay / max(1, accountCount)))
}

// GetWithholdablePay estimates a billed subscriber's part of one epoch's pay of stream.
func (a *Audience) GetWithholdablePay(subscriber Subscriber, stream *Stream) float64 {
	billedCount := 1 + a.config.Subscribers.BilledFraction*float64(max(0, stream.SubscriberCount-1))
	return min(float64(stream.Tier.PayPerEpoch)/billedCount, float64(a.GetWithholdingLimit())/float64(len(subscriber.Subscriptions)))
}

func (a *Audience) findStream(position int) *Stream {
	return &a.streams[sort.SearchInts(a.subscriptionEnds, position+1)]
}

func (a *Audience) getRegularSubscription(position int) Subscription {
	stream := a.findStream(position)
	ordinal := a.subscriptionEnds[stream.Index] - 1 - position
	var absences []Interval
	for _, change := range a.departures[stream.Index] {
		if ordinal < change.count {
			absences = append(absences, change.getPeriod(ordinal))
		}
	}
	periods := []Interval{{Start: -Never, End: Never}}
	for _, absence := range MergeIntervals(absences) {
		periods[len(periods)-1].End = absence.Start
		periods = append(periods, Interval{Start: absence.End, End: Never})
	}
	return Subscription{Stream: stream, Periods: periods}
}

// getPeriod returns when the change applies to its subscriber with the given ordinal. Both edges follow the ramp.
func (c audienceChange) getPeriod(ordinal int) Interval {
	delay := (c.event.RampS * scenario.Seconds(ordinal) / scenario.Seconds(c.count)).Duration()
	return NewEventInterval(c.event).Widen(-delay, delay)
}

// ListLifetimes yields the consecutive lifetimes of subscriber's identities. The first starts at -Never. Its end is
// drawn from the residual lifetime distribution, so the replacement rate is steady from traffic start.
func (a *Audience) ListLifetimes(subscriber Subscriber) iter.Seq2[int, Interval] {
	return func(yield func(int, Interval) bool) {
		median, p99 := float64(a.config.Subscribers.LifetimeMedianS), float64(a.config.Subscribers.LifetimeP99S)
		if median == 0 || subscriber.IsCartel {
			yield(0, Interval{Start: -Never, End: Never})
			return
		}
		seed := a.seed.Derive(subscriber.Index).DeriveNamed("lifetime")
		toDuration := func(seconds float64) time.Duration {
			return max(minLifetime, scenario.Seconds(min(seconds, Never.Seconds())).Duration())
		}
		// The length-biased form of a log-normal distribution is that distribution scaled by exp(sigma^2).
		sigma := math.Log(p99/median) / p99Deviations
		residual := seed.Derive(0).GetLognormal(median, p99) * math.Exp(sigma*sigma) * seed.Derive(-1).GetUniform()
		lifetime := Interval{Start: -Never, End: toDuration(residual)}
		for generation := 0; yield(generation, lifetime) && lifetime.End < a.config.Run.DurationS.Duration(); generation++ {
			lifetime = Interval{Start: lifetime.End, End: lifetime.End + toDuration(seed.Derive(generation+1).GetLognormal(median, p99))}
		}
	}
}

// GetReplacementRate returns how often per second a new identity replaces one regular subscriber, on average.
func GetReplacementRate(config *scenario.Scenario) float64 {
	median := float64(config.Subscribers.LifetimeMedianS)
	if median == 0 {
		return 0
	}
	sigma := math.Log(float64(config.Subscribers.LifetimeP99S)/median) / p99Deviations
	return 1 / (median * math.Exp(sigma*sigma/2))
}
