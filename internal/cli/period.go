package cli

import (
	"cmp"
	"fmt"
	"math"
	"time"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/figures"
)

// dateValue is a month, a day or an instant. For an instant, end equals start.
type dateValue struct{ start, end time.Time }

func (d *dateValue) UnmarshalText(text []byte) error {
	for _, form := range []struct {
		layout               string
		monthCount, dayCount int
	}{
		{"2006-1", 1, 0}, {"2006-1-2", 0, 1}, {"2006/1/2", 0, 1},
		{layout: time.RFC3339}, {layout: time.DateTime}, {layout: "2006-01-02T15:04:05"}, {layout: "2006-01-02 15:04"}, {layout: "2006-01-02T15:04"},
	} {
		if start, err := time.Parse(form.layout, string(text)); err == nil {
			d.start, d.end = start, start.AddDate(0, form.monthCount, form.dayCount)
			return nil
		}
	}
	return fmt.Errorf("%q is not a month (2027-01), a day (2027-01-31) or a time (2027-01-31T09:00:00+01:00)", text)
}

// periodFlags select a part of the history by date or by epoch.
type periodFlags struct {
	From      dateValue `placeholder:"DATE" xor:"from" help:"Start of the period: a month, a day or an RFC 3339 time. The default zone is UTC."`
	To        dateValue `placeholder:"DATE" xor:"to" help:"End of the period. It includes a month or a day, and excludes a time."`
	FromEpoch uint64    `placeholder:"EPOCH" xor:"from" help:"First epoch, in place of --from."`
	ToEpoch   *uint64   `placeholder:"EPOCH" xor:"to" help:"Last epoch, in place of --to."`
}

// AfterApply is called by kong.
func (f periodFlags) AfterApply() error {
	if f.ToEpoch != nil && f.FromEpoch > *f.ToEpoch {
		return fmt.Errorf("--from-epoch %d is after --to-epoch %d", f.FromEpoch, *f.ToEpoch)
	}
	return nil
}

// resolvePeriod returns the selection as a period, and as the epochs that are settled in it.
func (f periodFlags) resolvePeriod(s *session) (*apiv1.Period, *apiv1.EpochRange, error) {
	network, err := s.getNetwork()
	if err != nil {
		return nil, nil, err
	}
	calendar, period := figures.NewCalendar(network), &apiv1.Period{StartMs: max(0, f.From.start.UnixMilli())}
	if f.FromEpoch != 0 {
		period.StartMs = calendar.GetEndMs(f.FromEpoch - 1)
	}
	if f.ToEpoch != nil {
		period.EndMs = calendar.GetEndMs(*f.ToEpoch)
	} else if !f.To.end.IsZero() {
		period.EndMs = max(1, f.To.end.UnixMilli())
	}
	if hasDate := !f.From.start.IsZero() || !f.To.end.IsZero(); hasDate && period.EndMs != 0 && period.EndMs <= period.StartMs {
		return nil, nil, newUsageError("the period does not end after its start; check --from and --to")
	}
	return period, calendar.GetEpochs(period), nil
}

// resolveEpochs returns the period's epochs, and how many of them are settled.
func (f periodFlags) resolveEpochs(s *session) (_ *apiv1.EpochRange, settledCount uint64, _ error) {
	_, epochs, err := f.resolvePeriod(s)
	if err != nil {
		return nil, 0, err
	}
	network, err := s.getNetwork()
	epochs.FirstEpoch = max(epochs.FirstEpoch, 1)
	endEpoch := 1 + min(network.GetStatus().GetSettledEpoch(), cmp.Or(epochs.LastEpoch, math.MaxUint64))
	return epochs, endEpoch - min(endEpoch, epochs.FirstEpoch), err
}
