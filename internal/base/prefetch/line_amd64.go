package prefetch

//go:noescape
func line(first *byte)

//go:noescape
func linesToWrite(first *byte, bytes uintptr)

//go:noescape
func eachLine(first *uintptr, count int)
