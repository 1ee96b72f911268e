package nowait

import "net"

// ErrNoInput is what a lent connection's Read returns in place of waiting. Like a timeout, it leaves TLS over the connection usable.
var ErrNoInput net.Error = noInput{}

type noInput struct{}

func (noInput) Error() string   { return "the connection has no input" }
func (noInput) Timeout() bool   { return true }
func (noInput) Temporary() bool { return true }

// Lendable is a connection whose goroutine can leave it to one that serves many. Adopt returns such a one where it can.
//
// While it is lent, no call waits or heeds a deadline. Read returns ErrNoInput, and Write keeps as a backlog what there is no room for.
type Lendable interface {
	// Lend has onInput called by the Set's Poll whenever input comes. That must be the same function each time. Lend reports false if that cannot be done.
	Lend(to *Set, onInput func()) bool
	// Reclaim ends that, though one more call of onInput may be under way.
	Reclaim()
	// Readable reports whether input may have come since the last Read.
	Readable() bool
	// Backlogged reports whether there is a backlog. The first Write after Reclaim begins with that, even if it is of no bytes.
	Backlogged() bool
	// Prefetch asks the processor for its memory.
	Prefetch()
}
