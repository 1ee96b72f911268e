//go:build !linux

package node

// favour does nothing where threads have no priorities of their own.
type favour struct{}

func (*favour) take() {}
func (*favour) drop() {}
