//go:build !linux

package hugepage

func onRequest() bool                { return false }
func advise(address, size uintptr)   {}
func populate(address, size uintptr) {}
