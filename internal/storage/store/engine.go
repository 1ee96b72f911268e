package store

import (
	"errors"
	"os"
	"slices"
	"syscall"

	"tidewater/internal/base/budget"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/outline"
	"tidewater/internal/base/wire"
)

// Engine is an ordered map on disk. A crash loses some of the newest batches, each as a whole, but
// none from before a Flush. OpenEngine gives the real one; the simulator has one that it can replay.
type Engine interface {
	NewBatch() Batch
	Snapshot() Snapshot
	Flush() error
	// SetBudget gives it that of its own background work. It comes before any other call.
	SetBudget(*budget.Budget)
	// SetShortOfRoom says whether the room of deleted and overwritten rows is wanted back at once.
	SetShortOfRoom(bool)
	// SetFormat tells it the cluster's, which new files may have.
	SetFormat(wire.Format)
	// Reclaiming reports whether it is getting such room back, which every older Snapshot holds up. That outlasts the shortage.
	Reclaiming() bool
	// Damage returns the first damage that it has met, also in work of its own, or nil. It is
	// errWriteFailed if a failed write may be all that is wrong.
	Damage() error
	// BeginReplacement returns a second Engine, which is empty. A crash loses it, and Close closes it too.
	BeginReplacement() (Engine, error)
	// Replace puts the replacement's content on disk, and in the place of its own, which it sets aside.
	// Nothing of either may be in use.
	Replace() error
	Close() error
}

// Batch is a set of changes, of which the later override the earlier. It copies its arguments.
type Batch interface {
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(start, end []byte)
	Commit() error
}

// Snapshot is an Engine's content at one moment. It is safe for concurrent use.
type Snapshot interface {
	// Get returns a copy of the value, or nil.
	Get(key []byte) ([]byte, error)
	Iterate(start, end []byte) (Iterator, error)
	// Census covers all of a table's keys. It reports false if it would have to read more than so many rows, and a later call goes on.
	Census(table keys.Table, rows int) (_ outline.Census, whole bool, _ error)
	Close() error
}

// Iterator walks a Snapshot, by First and Next or by Last and Prev. Key and Value last until it moves. Close reports any error.
type Iterator interface {
	First() bool
	Last() bool
	Next() bool
	Prev() bool
	Key() []byte
	Value() []byte
	// SetBounds makes it as if it had just been opened on other bounds.
	SetBounds(start, end []byte)
	Error() error
	Close() error
}

// refusals are errors of the machine, which say nothing against a store.
var refusals = []error{
	os.ErrPermission, syscall.EROFS, syscall.ENOMEM, syscall.ENOBUFS, syscall.EMFILE, syscall.ENFILE, syscall.ENOSPC, syscall.EDQUOT,
	// A disk that is reached over a network gives these.
	syscall.EINTR, syscall.EAGAIN, syscall.ETIMEDOUT, syscall.ENOTCONN, syscall.ESTALE,
	// The files are those of a later release.
	errors.ErrUnsupported,
}

func isRefusal(err error) bool {
	return slices.ContainsFunc(refusals, func(kind error) bool { return errors.Is(err, kind) })
}
