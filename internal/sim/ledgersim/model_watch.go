package ledgersim

import (
	"cmp"
	"maps"
	"slices"

	apiv1 "github.com/streamjury/streamjury/api/v1"
	"github.com/streamjury/streamjury/internal/ledger/state"
	"github.com/streamjury/streamjury/internal/protocol"
	"github.com/streamjury/streamjury/internal/protocol/identity"
)

// watchModel holds each record as a watch last sent it. A record that changes without being reported would differ between
// two members that sent it at different times, and a view would then believe neither.
type watchModel struct {
	relays map[protocol.RelayID]*apiv1.Relay
	routes map[protocol.StreamID]*apiv1.StreamRoute
	cases  map[protocol.CaseID]*apiv1.Case
}

func newWatchModel() watchModel {
	return watchModel{map[protocol.RelayID]*apiv1.Relay{}, map[protocol.StreamID]*apiv1.StreamRoute{}, map[protocol.CaseID]*apiv1.Case{}}
}

func (m *model) checkWatchedRecords(changes state.Changes, events []*apiv1.Event) {
	ledger := m.reference.GetState()
	for _, event := range events {
		// The node key of a removed relay selects nothing, so its watcher's next update replaces the whole view.
		for _, removed := range event.GetRecordsRemoved().GetRelays() {
			if ledger.GetRelayIDByNodeKey(identity.PublicKey(removed.NodeKey)) == 0 {
				delete(m.watch.relays, protocol.RelayID(removed.Id))
			}
		}
	}
	streamIDs := slices.Clone(changes.Streams)
	for _, id := range changes.Sponsors {
		streamIDs = append(streamIDs, ledger.GetStreamIDsOfSponsor(id)...)
	}
	checkSentRecords(m.world, m.watch.relays, changes.Relays, ledger.GetRelay)
	checkSentRecords(m.world, m.watch.routes, streamIDs, ledger.GetStreamRoute)
	checkSentRecords(m.world, m.watch.cases, changes.Cases, ledger.GetCase)
}

func checkSentRecords[ID cmp.Ordered, Record interface{ EqualVT(Record) bool }](w *world, sent map[ID]Record, changedIDs []ID, getRecord func(ID) Record) {
	for _, id := range changedIDs {
		sent[id] = getRecord(id)
	}
	for _, id := range slices.Sorted(maps.Keys(sent)) {
		if current := getRecord(id); !current.EqualVT(sent[id]) {
			w.fail("watch", "a record changed from {%v} to {%v} without being reported", sent[id], current)
		}
	}
}
