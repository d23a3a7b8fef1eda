package view

import (
	"bytes"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// HasSponsorKey reports whether key is the own key or the service key of the sponsor of GetOwnSponsor.
func (s *Snapshot) HasSponsorKey(key []byte) bool {
	sponsor := s.GetOwnSponsor()
	return bytes.Equal(sponsor.GetKey(), key) || bytes.Equal(sponsor.GetServices().GetServiceKey(), key)
}

// AdoptServiceKey makes the key of a sponsor's filter the service key of a view that was cached under an earlier one,
// as the ledger has done. The caller has verified endorsement. It has no effect once the view has heard from the ledger.
func (v *View) AdoptServiceKey(endorsement []byte) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	cached, key := v.GetSnapshot(), v.config.Filter.GetSponsorKey()
	sponsor := cached.GetOwnSponsor().CloneVT()
	if sponsor.GetServices() == nil || cached.HasSponsorKey(key) {
		return
	}
	sponsor.PreviousServiceKey, sponsor.Services.ServiceKey, sponsor.Services.Endorsement = sponsor.Services.ServiceKey, key, endorsement
	update := &apiv1.WatchUpdate{Version: cached.Version, Sponsors: []*apiv1.Sponsor{sponsor}}
	for _, route := range cached.Routes {
		route = route.CloneVT()
		route.PreviousServiceKey, route.ServiceKey, route.ServiceKeyEndorsement = route.ServiceKey, key, endorsement
		update.Routes = append(update.Routes, route)
	}
	v.publishUpdateLocked(update)
}
