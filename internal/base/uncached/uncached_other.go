//go:build !linux

package uncached

func bypassCache(uintptr) {}
