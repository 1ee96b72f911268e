// Package child runs PostgreSQL's parser and deparser, which are C, in child processes.
//
// They recurse as deeply as a tree is high, and a few hundred bytes can make a tree of gigabytes. No
// test of the text can foresee that without knowing the grammar. So the kernel limits a child's stack,
// memory and time, and whatever ends it costs one statement and not the node.
package child

// #include "serve.h"
import "C"

import (
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	_ "github.com/pganalyze/pg_query_go/v6/parser" // the C code that serve.c calls

	"tidewater/internal/base/governor"
)

const (
	// Inputs above shortInput have children of their own, so that they keep no short one waiting.
	shortInput = 16 << 10
	// A child that has served an input above longInput is ended, to give its memory back.
	longInput = 256 << 10

	// The densest text, such as 1+1+1, takes about 500 bytes of a child's memory for each of its own.
	leastMemory, memoryPerByte, maxMemory = 16 << 20, 1 << 10, 1 << 30
	// A child has a second of CPU, and one more for each bytesPerSecond. The densest text takes about 4 µs a byte,
	// and twice that on a processor whose caches are shared, so this leaves slack for a busy machine.
	bytesPerSecond, maxSeconds = 32 << 10, 20

	// startPatience is how long to try to start a child, while the machine is out of files or processes.
	startPatience, startAgainAfter = 5 * time.Second, 10 * time.Millisecond
)

var (
	// ErrTooComplex says that an input took more stack, memory or time than its length allows.
	ErrTooComplex = errors.New("the parser passed its limits")
	// ErrUnavailable says nothing of the input.
	ErrUnavailable = errors.New("no parser process can be started")
)

// Error is the parser's own objection to an input.
type Error struct {
	Message string
	// Position counts characters from 1. It is 0 if the error has none.
	Position int32
}

func (e *Error) Error() string { return e.Message }

// Parse returns the encoded ParseResult of a text, if that has at most maxOutput bytes.
func Parse(caller governor.Caller, text string, maxOutput int) ([]byte, error) {
	return call(caller, C.PARSE, text, maxOutput)
}

// Deparse returns the text of an encoded ParseResult, if that has at most maxOutput bytes.
func Deparse(tree []byte, maxOutput int) ([]byte, error) {
	return call(governor.Caller{}, C.DEPARSE, string(tree), maxOutput)
}

var short, long = newPool(min(max(runtime.GOMAXPROCS(0)/2, 2), 8)), newPool(2)

func call(caller governor.Caller, operation C.uint32_t, input string, maxOutput int) ([]byte, error) {
	request := C.struct_request{
		operation: operation, size: C.uint64_t(len(input)),
		memory:  C.uint64_t(min(leastMemory+memoryPerByte*len(input), maxMemory)),
		seconds: C.uint32_t(min(1+len(input)/bytesPerSecond, maxSeconds)),
	}
	from := short
	if len(input) > shortInput {
		from = long
	}
	// Short inputs go first, since the stored expressions of all roles share the node's own turn.
	slot, err := from.running.Take(caller, time.Duration(len(input)))
	if err != nil {
		return nil, err
	}
	defer slot.Give()

	p, used := from.takeIdle()
	for {
		if !used {
			if p, err = startPatiently(); err != nil {
				return nil, err
			}
		}
		output, err := p.exchange(&request, input, maxOutput)
		if _, objects := err.(*Error); (err == nil || objects) && len(input) <= longInput {
			from.putIdle(p)
			return output, err
		}
		p.end()
		switch {
		case err != errEnded:
			return output, err
		case !used:
			return nil, ErrTooComplex
		}
		// It may have been killed while it was idle. Only a new child's end is surely the input's doing.
		used = false
	}
}

func startPatiently() (*process, error) {
	for began := time.Now(); ; time.Sleep(startAgainAfter) {
		p, err := start()
		if err == nil {
			return p, nil
		}
		if time.Since(began) > startPatience {
			return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
	}
}

// pool keeps the children that are idle, and bounds those at work. They are started as they are needed.
type pool struct {
	running *governor.Pool
	mu      sync.Mutex
	idle    []*process
}

// newPool returns a pool with one child more than any role may use, since an input can keep one for seconds.
func newPool(share int) *pool {
	return &pool{running: governor.NewPool("be parsed", share+1, share, 0)}
}

func (p *pool) takeIdle() (*process, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == 0 {
		return nil, false
	}
	last := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return last, true
}

func (p *pool) putIdle(idle *process) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, idle)
}
