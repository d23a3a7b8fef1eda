package archive

// Flush writes the memory table, as Run does once in each flushInterval.
func (a *Archive) Flush() error { return a.database.Flush() }

// CountKeys returns the number of keys in all tables.
func (a *Archive) CountKeys() (count int) {
	_ = a.scan([]byte{0}, []byte{0xff}, ascending, func(_, _ []byte) (bool, error) {
		count++
		return true, nil
	})
	return count
}
