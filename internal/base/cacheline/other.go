//go:build !amd64 && !arm64

package cacheline

func prefetch(address, size uintptr) {}

func prefetchToWrite(address, size uintptr) {}
