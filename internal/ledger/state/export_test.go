package state

import (
	"reflect"
	"unsafe"
)

// ListEnabledRules returns the names of the flags that version sets.
func ListEnabledRules(version uint32) (names []string) {
	for field, value := range reflect.ValueOf(*getRuleSet(version)).Fields() {
		if value.Kind() == reflect.Bool && value.Bool() {
			names = append(names, field.Name)
		}
	}
	return names
}

// DisableRule clears a flag of the rules in force, as a planted bug.
func (s *State) DisableRule(name string) {
	*(*bool)(unsafe.Pointer(reflect.ValueOf(s.rules).Elem().FieldByName(name).UnsafeAddr())) = false
}

// SetMaxRequestCount lowers the limit of the rules in force.
func (s *State) SetMaxRequestCount(count int) { s.rules.maxRequestCount = count }

// SkipIDs continues with the IDs of an older network.
func (s *State) SkipIDs(relayCount, streamCount uint32) {
	s.relays.lastID += relayCount
	s.streams.lastID += streamCount
	s.header.LastRelayId, s.header.LastStreamId = s.relays.lastID, s.streams.lastID
}

// SetGroupSize changes how many records one core takes at a time, and returns the previous number.
func SetGroupSize(size int) (previous int) {
	previous, groupSize = groupSize, size
	return previous
}
