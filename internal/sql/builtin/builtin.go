// Package builtin holds SQL's casts, operators, functions and aggregates, and PostgreSQL's rules for
// choosing among them. It knows values and types, and neither syntax nor tables.
package builtin

import (
	"time"

	"tidewater/internal/sql/types"
)

// Env is all that a function may know beside its arguments.
type Env interface {
	// TransactionTime is now(), and ClockTime is clock_timestamp(), in nanoseconds since 1970.
	TransactionTime() int64
	ClockTime() int64
	// StatementTime is statement_timestamp(), which is when the client's message came.
	StatementTime() int64
	// Zone is the TimeZone setting. nil is UTC.
	Zone() *time.Location
	// Random returns 64 random bits.
	Random() uint64
}

// Volatility says when a function's result may be reused.
type Volatility uint8

const (
	// Immutable functions ignore their Env, which may be nil.
	Immutable Volatility = iota
	// Stable functions give one result throughout a statement.
	Stable
	// Volatile functions must be called for every row.
	Volatile
)

// The shapes of a function's code. None keeps its slice of arguments.
type (
	Unary  func(env Env, a types.Value) (types.Value, error)
	Binary func(env Env, a, b types.Value) (types.Value, error)
	Nary   func(env Env, args []types.Value) (types.Value, error)
	// Rows emits a set, and returns at once with the first error of emit.
	Rows func(env Env, args []types.Value, emit func(types.Value) error) error
)

// Func is an operator or a function, resolved for one call. Exactly one of Call, Rows and Aggregate is set.
type Func struct {
	Name string
	// Args has a type for each argument of the call. The caller casts to it, in the Implicit context.
	Args   []types.Type
	Result types.Type
	// Strict says that the caller must not call with a NULL argument: the result is then NULL, the
	// set is empty, or the aggregate skips the row.
	Strict     bool
	Volatility Volatility
	// OfFormat11 says that the releases before that format lack it.
	OfFormat11 bool
	// GoesByFormat says that its meaning does, and Pinned that InFormat has settled that. Its name then no longer leads back to it.
	GoesByFormat, Pinned bool

	Call Nary
	// Unary or Binary may be set beside Call. They do the same, and need no slice.
	Unary  Unary
	Binary Binary
	// Work estimates a Call's cost in about nanoseconds. It is nil if that is small whatever the arguments.
	Work func(args []types.Value) int
	// Revisits says that each row of a set takes its Work again, and each row of an aggregate that of the costliest so far,
	// which is still in its state.
	Revisits bool
	// Meter, if set, must come before Call or Rows. It finds out the cost that Work cannot foresee, and
	// passes it to spend little by little, so that spend can end it by a panic. If it has learnt Call's
	// result on the way it returns that, and otherwise NULL.
	Meter func(args []types.Value, spend func(work int)) types.Value

	Rows Rows
	// Fields, if set, name the columns of Rows. With more than one, each value is an array of them.
	Fields []Field

	Aggregate func() Accumulator
}

// Field is a column of a set.
type Field struct {
	Name string
	Type types.Type
}

// Accumulator is the state of an aggregate for one group. DISTINCT, FILTER and ORDER BY are the caller's.
type Accumulator interface {
	Add(env Env, args []types.Value) error
	Result() (types.Value, error)
}
