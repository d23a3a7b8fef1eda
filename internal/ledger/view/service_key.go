package view

import (
	"bytes"

	apiv1 "github.com/streamjury/streamjury/api/v1"
)

// AdoptServiceKey makes the filter's key the service key of a view that LacksEndorsement, as the ledger has done. The
// caller has verified endorsement.
func (v *View) AdoptServiceKey(endorsement []byte) {
	v.updateMutex.Lock()
	defer v.updateMutex.Unlock()
	cached, key := v.GetSnapshot(), v.config.Filter.GetSponsorKey()
	if !cached.LacksEndorsement(key) {
		return
	}
	sponsor := cached.GetOwnSponsor().CloneVT()
	if !bytes.Equal(sponsor.Services.ServiceKey, key) {
		sponsor.PreviousServiceKey, sponsor.Services.AccountSecret = sponsor.Services.ServiceKey, nil // Only the previous key decrypts it.
	}
	sponsor.Services.ServiceKey, sponsor.Services.Endorsement = key, endorsement
	update := &apiv1.WatchUpdate{Version: cached.Version, Sponsors: []*apiv1.Sponsor{sponsor}}
	for _, route := range cached.Routes {
		route = route.CloneVT()
		route.SponsorKey, route.PreviousServiceKey, route.ServiceKey, route.ServiceKeyEndorsement = sponsor.Key, sponsor.PreviousServiceKey, key, endorsement
		update.Routes = append(update.Routes, route)
	}
	v.publishUpdateLocked(update)
}
