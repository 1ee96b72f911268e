// Package interrupt lets a cancellation reach code that knows of no statement.
//
// One value can hold thousands of numbers that each take milliseconds to write out, read or compare, and nearly every function
// of package types can come to one. To hand a statement down through all of them would tax each small value, and whichever
// function forgot to would run on. So the statement opens a Scope on its goroutine, and the few slow steps look for one.
// That takes microseconds, and is only for work that takes far longer.
package interrupt

import (
	"bytes"
	"runtime"
	"sync"
)

// scopes has the innermost *Scope of each goroutine that is in one.
var scopes sync.Map

// Scope is a stretch of a goroutine's work that a panic may end at any Point. So it must call nothing of a txn.Tx.
// A nil one does nothing.
type Scope struct {
	goroutine string
	check     func()
	outer     *Scope
	suspended bool
}

// Begin opens a scope, whose End must be deferred. check panics if the work is to stop.
func Begin(check func()) *Scope {
	s := &Scope{goroutine: goroutine(), check: check}
	if outer, nested := scopes.Swap(s.goroutine, s); nested {
		s.outer = outer.(*Scope)
	}
	return s
}

// End closes the scope.
func (s *Scope) End() {
	switch {
	case s == nil:
	case s.outer != nil:
		scopes.Store(s.goroutine, s.outer)
	default:
		scopes.Delete(s.goroutine)
	}
}

// Suspend comes before a call of code that is no part of the scope.
func (s *Scope) Suspend() {
	if s != nil {
		s.suspended = true
	}
}

// Resume follows that call.
func (s *Scope) Resume() {
	if s != nil {
		s.suspended = false
	}
}

// Point comes before a slow step. Outside a scope it does nothing.
func Point() {
	if found, ok := scopes.Load(goroutine()); ok {
		if s := found.(*Scope); !s.suspended {
			s.check()
		}
	}
}

// goroutine returns the start of a trace, such as "goroutine 7 ". Go has no other name for one.
func goroutine() string {
	var trace [40]byte
	name, _, _ := bytes.Cut(trace[:runtime.Stack(trace[:], false)], []byte("["))
	return string(name)
}
