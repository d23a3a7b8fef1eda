//go:build !linux

package trials

func adviseHugePages(_, _ int) {}
