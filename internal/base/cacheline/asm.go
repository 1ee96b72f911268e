//go:build amd64 || arm64

package cacheline

// prefetch asks for each line that has one of size bytes from address on.
func prefetch(address, size uintptr)

func prefetchToWrite(address, size uintptr)
