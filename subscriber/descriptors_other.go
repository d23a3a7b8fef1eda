//go:build !unix

package subscriber

// checkSpareDescriptors succeeds, because the process has no limit of descriptors.
func checkSpareDescriptors() error { return nil }
