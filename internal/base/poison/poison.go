// Package poison spoils memory that is recycled by hand, so that a reference which has outlived it shows at once, and not
// only when the next user happens to write something else there.
//
// It is on in tests, in the simulator, and in a binary that is built with -race or -tags poison. Elsewhere each
// call is a test of one flag, which the compiler inlines.
package poison

import (
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// Byte is no valid op or record kind, and as a varint never ends.
const Byte = 0xDB

var on atomic.Bool

func init() {
	isBenchmark := slices.ContainsFunc(os.Args, func(arg string) bool { return arg == "-test.bench" || strings.HasPrefix(arg, "-test.bench=") })
	on.Store(built || testing.Testing() && !isBenchmark)
}

// On reports whether memory is being poisoned.
func On() bool { return on.Load() }

// Set switches poisoning, and returns what switches it back. A test that counts allocations needs it off.
func Set(to bool) (restore func()) {
	was := on.Swap(to)
	return func() { on.Store(was) }
}

// Bytes says that nobody may read b before it has been written again.
func Bytes(b []byte) {
	if on.Load() {
		fill(b)
	}
}

// Reuse returns b[:0]. Under poison it spoils b and returns nil, so that b stays spoilt.
func Reuse(b []byte) []byte {
	if on.Load() {
		fill(b)
		return nil
	}
	return b[:0]
}

// Junk returns bytes for the fields of a recycled struct. Nobody may change them.
func Junk() []byte { return junk[:] }

var junk = [...]byte{Byte, Byte, Byte, Byte, Byte, Byte, Byte, Byte}

func fill(b []byte) {
	for i := range b {
		b[i] = Byte
	}
}
