//go:build !linux

package node

func preferHugeHeap() {}
