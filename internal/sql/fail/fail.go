// Package fail carries errors out of deep recursion in the SQL compiler and out of compiled code.
//
// Both are trees of small functions in which almost every call can fail and almost none does, so
// they unwind by panic, as encoding/json does. No panic leaves internal/sql or crosses a call into
// txn.Tx: each entry point and each callback defers Catch.
package fail

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"tidewater/internal/base/pgerr"
)

type raised struct{ err error }

// Raise unwinds to the nearest Catch.
func Raise(err error) { panic(raised{err}) }

// With raises a new error.
func With(code pgerr.Code, format string, args ...any) { Raise(pgerr.New(code, format, args...)) }

// Unsupported raises 0A000, naming a feature.
func Unsupported(feature string, args ...any) {
	With(pgerr.NotSupported, feature+" is not supported", args...)
}

// If raises err, unless it is nil.
func If(err error) {
	if err != nil {
		Raise(err)
	}
}

// IfTransient raises err if it tells of the node's or the client's state rather than of the statement. Such an error must
// not be kept in compiled code.
func IfTransient(err error) {
	if err == nil {
		return
	}
	if code := pgerr.From(err).Code; code == pgerr.Overloaded || code == pgerr.QueryCanceled {
		Raise(err)
	}
}

// Must returns v, or raises err.
func Must[T any](v T, err error) T {
	if err != nil {
		Raise(err)
	}
	return v
}

// Catch is deferred, and stores a raised error in *err. Any other panic is a bug, which costs the
// statement but not the node: the same statement may be running beside an adjudicator.
func Catch(err *error) {
	switch r := recover().(type) {
	case nil:
	case raised:
		*err = r.err
	default:
		slog.Error("a statement met a bug in the SQL engine", "panic", fmt.Sprintf("%.1000v", r), "stack", string(debug.Stack()))
		*err = pgerr.New(pgerr.Internal, "internal error: %v; the node's log has the details", r)
	}
}

// Try runs f, and returns what it raised.
func Try(f func()) (err error) {
	defer Catch(&err)
	f()
	return nil
}
