//go:build !linux

package timer

func newKernelTimer() Precise { return nil }
