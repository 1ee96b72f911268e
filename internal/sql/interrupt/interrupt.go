// Package interrupt lets a cancellation reach code that knows of no statement.
//
// One value can hold thousands of numbers that each take milliseconds to write out, read or compare, and nearly every function
// of package types can come to one. To hand a statement down through all of them would tax each small value, and whichever
// function forgot to would run on. So the statement opens a Scope on its goroutine, and the few slow steps look for one.
//
// All that Go keeps for a goroutine is its labels for the profiler. So a scope wears labels of its own, and is found by their address.
package interrupt

import (
	"context"
	"runtime/pprof"
	"sync"
	"unsafe"
)

// The runtime promises to keep these two: see go.dev/issue/67401.

//go:linkname wornLabels runtime/pprof.runtime_getProfLabel
func wornLabels() unsafe.Pointer

//go:linkname wearLabels runtime/pprof.runtime_setProfLabel
func wearLabels(unsafe.Pointer)

// scopes has each open *Scope, by its labels.
var scopes sync.Map

// Scope is a stretch of a goroutine's work that a panic may end at any Point. So it must call nothing of a txn.Tx,
// and start no goroutine, which would inherit it. A nil one does nothing.
type Scope struct {
	check func()
	// outer are the labels that the goroutine wore before.
	labels, outer unsafe.Pointer
}

// Begin opens a scope, whose End must be deferred. check panics if the work is to stop.
func Begin(check func()) *Scope {
	s := &Scope{check: check, outer: wornLabels()}
	pprof.SetGoroutineLabels(pprof.WithLabels(context.Background(), pprof.Labels("work", "interruptible")))
	s.labels = wornLabels()
	scopes.Store(s.labels, s)
	return s
}

// End closes the scope.
func (s *Scope) End() {
	if s != nil {
		wearLabels(s.outer)
		scopes.Delete(s.labels)
	}
}

// Suspend comes before a call of code that is no part of the scope.
func (s *Scope) Suspend() {
	if s != nil {
		wearLabels(nil)
	}
}

// Resume follows that call.
func (s *Scope) Resume() {
	if s != nil {
		wearLabels(s.labels)
	}
}

// Point comes before a slow step. Outside a scope it does nothing.
func Point() {
	if s, ok := scopes.Load(wornLabels()); ok {
		s.(*Scope).check()
	}
}
