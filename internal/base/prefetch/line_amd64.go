package prefetch

//go:noescape
func line(first *byte)
