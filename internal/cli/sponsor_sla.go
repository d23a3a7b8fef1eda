package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/api/v1/apiv1connect"
	"github.com/streamjury/streamjury/client"
	"github.com/streamjury/streamjury/internal/cli/output"
	"github.com/streamjury/streamjury/internal/ledger/rpc"
	"github.com/streamjury/streamjury/internal/platform/transport"
	"github.com/streamjury/streamjury/internal/protocol/identity"
	"github.com/streamjury/streamjury/internal/sponsor/servicelevel"
)

// maxServiceLevelsSize holds a day of 400,000 streams.
const maxServiceLevelsSize = 128 << 20

type sponsorSLACommand struct {
	serviceKeyFlag
	listFlags
	From   dateValue `placeholder:"DATE" help:"First UTC day or month. The default is the month of --to."`
	To     dateValue `placeholder:"DATE" help:"Last UTC day or month. The default is today."`
	Stream string    `placeholder:"NAME" help:"List only this stream."`
	ByDay  bool      `help:"List one line for each stream and day."`
}

// resolveDays returns the first and the last day.
func (c *sponsorSLACommand) resolveDays(now time.Time) (first, last servicelevel.Day, err error) {
	for _, date := range []dateValue{c.From, c.To} {
		if !date.start.Equal(date.start.Truncate(servicelevel.DayLength)) {
			return 0, 0, newUsageError("sentinels keep sums for whole UTC days, and %s does not start one", date.start.Format(time.RFC3339))
		}
	}
	today := servicelevel.GetDay(now)
	if last = today; !c.To.end.IsZero() {
		last = min(today, servicelevel.GetDay(c.To.end.Add(-1)))
	}
	if first = servicelevel.GetDay(c.From.start); c.From.start.IsZero() {
		first = last + 1 - servicelevel.Day(last.GetStart().Day())
	}
	if first > last || first+servicelevel.RetainedDays <= today {
		return 0, 0, newUsageError("the period is %s to %s, expected days from %s to %s, in order", first, last, today+1-servicelevel.RetainedDays, today)
	}
	return first, last, nil
}

func (c *sponsorSLACommand) Run(s *session) error {
	first, last, err := c.resolveDays(time.Now())
	if err != nil {
		return err
	}
	key, err := loadKey("service-key", c.ServiceKey)
	if err != nil {
		return err
	}
	sponsor, err := findServiceSponsor(s, key.Public())
	if err != nil {
		return err
	}
	sentinels, err := newSentinelReader(key, sponsor.GetServices().GetSentinelAddresses())
	if err != nil {
		return err
	}
	names, err := c.listNames(s, sponsor)
	if err != nil {
		return err
	}
	return c.printList(s, func(yield func(output.Record, error) bool) {
		sums, from := map[string]*apiv1.ServiceLevel{}, first
		for day := first; day <= last; day++ {
			if err := sentinels.addDay(s, day, sums); err != nil {
				yield(nil, err)
				return
			} else if !c.ByDay && day < last {
				continue
			}
			for _, name := range names { // A stream without samples gets a line too.
				servicelevel.AddLevel(sums, name, nil)
			}
			for _, name := range slices.Sorted(maps.Keys(sums)) {
				if (c.Stream == "" || name == names[0]) && !yield(describeServiceLevel(name, from, day, sums[name]), nil) {
					return
				}
			}
			sums, from = map[string]*apiv1.ServiceLevel{}, day+1
		}
	})
}

func findServiceSponsor(s *session, serviceKey identity.PublicKey) (*apiv1.Sponsor, error) {
	for sponsor, err := range listItems(s, (*client.Client).ListSponsors, new(apiv1.ListSponsorsRequest), (*apiv1.ListSponsorsResponse).GetSponsors) {
		if err != nil || slices.Equal(sponsor.GetServices().GetServiceKey(), serviceKey.Bytes()) {
			return sponsor, err
		}
	}
	return nil, fmt.Errorf("no sponsor has registered service key %s", serviceKey)
}

// listNames returns the name of the selected stream, or those of the open ones.
func (c *sponsorSLACommand) listNames(s *session, sponsor *apiv1.Sponsor) (names []string, err error) {
	if c.Stream != "" {
		stream, err := sponsorSelector{Sponsor: sponsor.GetName()}.findStream(s, c.Stream)
		return []string{stream.GetSettings().GetName()}, err
	}
	request := &apiv1.ListStreamsRequest{SponsorId: sponsor.GetId(), Status: apiv1.StreamStatus_STREAM_STATUS_OPEN}
	for stream, err := range listItems(s, (*client.Client).ListStreams, request, (*apiv1.ListStreamsResponse).GetStreams) {
		if err != nil {
			return nil, err
		}
		names = append(names, stream.GetSettings().GetName())
	}
	return names, nil
}

// sentinelReader has a client for the address of each sentinel.
type sentinelReader map[string]apiv1connect.ServiceLevelServiceClient

func newSentinelReader(serviceKey identity.PrivateKey, addresses []string) (sentinelReader, error) {
	if len(addresses) == 0 {
		return nil, errors.New("the sponsor has no sentinel, so nothing is measured; add one with `sponsor register --sentinel`")
	}
	certificate, err := transport.NewCertificate(serviceKey)
	reader, httpClient := sentinelReader{}, transport.NewHTTPClient(nil, transport.NewClientConfig(serviceKey.Public(), certificate))
	for _, address := range addresses {
		reader[address] = apiv1connect.NewServiceLevelServiceClient(httpClient, "https://"+address, rpc.WithCodec(), rpc.WithResponseLimit(maxServiceLevelsSize))
	}
	return reader, err
}

// addDay needs every sentinel, because each has measured other relays.
func (r sentinelReader) addDay(s *session, day servicelevel.Day, sums map[string]*apiv1.ServiceLevel) error {
	for address, sentinel := range r {
		ctx, cancel := context.WithTimeout(s.ctx, s.Timeout)
		levels, err := sentinel.GetServiceLevels(ctx, &apiv1.GetServiceLevelsRequest{Day: uint32(day)})
		if cancel(); err != nil {
			return fmt.Errorf("the sentinel at %s has not given its measurements of %s: %s", address, day, err.Error())
		}
		for name, level := range levels.GetStreams() {
			servicelevel.AddLevel(sums, name, level)
		}
	}
	return nil
}

func describeServiceLevel(name string, from, to servicelevel.Day, level *apiv1.ServiceLevel) output.Record {
	getPercent := func(count, totalCount uint64) any {
		if totalCount == 0 {
			return nil
		}
		return math.Round(1e6*float64(count)/float64(totalCount)) / 1e4
	}
	getDelay := func(percent uint64) any {
		if delayMs, isKnown := servicelevel.GetDelayMs(level, percent); isKnown {
			return delayMs
		}
		return nil
	}
	messageCount := servicelevel.CountDelivered(level) + level.LostCount
	return output.NewRecord("stream_name", name).
		Add("from", from).
		Add("to", to).
		Add("sample_count", level.SampleCount).
		Add("availability_percent", getPercent(level.AvailableCount, level.SampleCount)).
		Add("message_count", messageCount).
		Add("loss_percent", getPercent(level.LostCount, messageCount)).
		Add("delay_p50_ms", getDelay(50)).
		Add("delay_p99_ms", getDelay(99))
}
