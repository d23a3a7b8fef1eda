package statepb

import apiv1 "github.com/streamjury/streamjury/api/v1"

// These methods are shared by the state and its pay rules.

// IsBonded reports whether the relay has neither left nor been ejected.
func (r *RelayState) IsBonded() bool {
	status := r.Record.Status
	return status == apiv1.RelayStatus_RELAY_STATUS_ACTIVE || status == apiv1.RelayStatus_RELAY_STATUS_MAINTENANCE || status == apiv1.RelayStatus_RELAY_STATUS_SUSPENDED
}

// IsServing reports whether the relay owes service on the positions that it holds.
func (r *RelayState) IsServing() bool {
	return r.Record.Status == apiv1.RelayStatus_RELAY_STATUS_ACTIVE || r.Record.NoticeEndsAtMs != 0
}

// IsTracked reports whether the ledger follows the relay's presence.
func (r *RelayState) IsTracked() bool { return r.IsBonded() || r.IsServing() }

func (r *RelayState) EnsureCourtState() *apiv1.RelayCourtState {
	if r.Court == nil {
		r.Court = new(apiv1.RelayCourtState)
	}
	return r.Court
}

func (r *RelayState) FindEpochPay(lastEpoch uint64) *apiv1.EpochPay {
	for _, earned := range r.Court.GetEpochs() {
		if earned.Epoch == lastEpoch {
			return earned
		}
	}
	return nil
}

// FindSponsorPay returns nil when the relay earned nothing from the sponsor.
func (r *RelayState) FindSponsorPay(lastEpoch uint64, sponsorID uint32) *apiv1.SponsorPay {
	for _, pay := range r.FindEpochPay(lastEpoch).GetSponsors() {
		if pay.SponsorId == sponsorID {
			return pay
		}
	}
	return nil
}

// maxUnpaidPeriods bounds RelayCourtState.unpaid_periods. Beyond it the oldest two merge, in the relay's favor.
const maxUnpaidPeriods = 8

func (r *RelayState) AddUnpaidPeriod(startMs, endMs int64) {
	periods := r.EnsureCourtState().UnpaidPeriods
	if count := len(periods); count > 0 && startMs <= periods[count-1].EndedAtMs {
		periods[count-1].EndedAtMs = max(periods[count-1].EndedAtMs, endMs)
		return
	}
	if periods = append(periods, &apiv1.DowntimePeriod{StartedAtMs: startMs, EndedAtMs: endMs}); len(periods) > maxUnpaidPeriods {
		periods[1].StartedAtMs, periods = periods[0].StartedAtMs, periods[1:]
	}
	r.Court.UnpaidPeriods = periods
}

func (t *StreamState) GetPrice() *Price {
	return &Price{PayPerEpoch: t.Record.Settings.PayPerEpoch, RelayCount: t.Record.Settings.RelayCount}
}

// AddEndedPeriod keeps one element for each relay and price, however often that relay leaves and returns. A nil price is
// the current one.
func (t *StreamState) AddEndedPeriod(relayID uint32, paidMs int64, price *Price) {
	if price != nil && price.EqualVT(t.GetPrice()) {
		price = nil
	}
	for _, ended := range t.EndedPeriods {
		if ended.RelayId == relayID && ended.Price.EqualVT(price) {
			ended.PaidMs += paidMs
			return
		}
	}
	t.EndedPeriods = append(t.EndedPeriods, &EndedPeriod{RelayId: relayID, PaidMs: paidMs, Price: price})
}
