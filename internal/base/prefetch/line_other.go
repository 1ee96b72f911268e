//go:build !amd64

package prefetch

import "runtime"

//go:norace
func line(first *byte) { runtime.KeepAlive(*first) }

func linesToWrite(*byte, uintptr) {}

func eachLine(*uintptr, int) {}
