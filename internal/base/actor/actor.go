// Package actor is the frame in which every core runs.
//
// A core is a state machine with no goroutine, socket, clock or randomness of its own. All of those
// come through an Env, so the same core runs in a node and, from a seed, in the simulator.
package actor

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// Part names one of the cores that every node has.
type Part uint8

// The parts of a node.
const (
	Control Part = iota
	CommitLog
	Adjudicator
	Frontier
	Gateway
	Parts
)

func (p Part) String() string {
	return [...]string{"control", "commitlog", "adjudicator", "frontier", "gateway", "?"}[min(p, Parts)]
}

// Core is a state machine. Its methods are called by one goroutine at a time, and do not block.
type Core interface {
	// Handle takes a message from a process, or an event that was posted on this node.
	Handle(from cluster.Process, message any)
	// Flush is called after each batch of messages, and does the work that gains by batching or is
	// due by now. It returns how long it can go without being called again.
	Flush() time.Duration
}

// Napper is a Core that gains by having its mail in longer batches.
type Napper interface {
	// NapsUntil may be called after Flush. It returns until when, by Env.Now, mail may be left unread, or 0 while the core has
	// too little work to nap at all. The time that Flush has returned still holds.
	NapsUntil() time.Duration
}

// Checked is a Core that can tell when its state contradicts itself.
type Checked interface {
	// Invariants returns a check, which is slow and changes nothing. The simulator calls that after each Flush.
	// The check remembers what it has seen, so that it can also tell when something falls that must only rise.
	Invariants() func() error
}

// Lane is a queue of slow work, which must not hold up a core.
type Lane uint8

// Work in one lane runs in order, except in Reads, Scans and Compiles, where it runs side by side.
const (
	Reads Lane = iota
	LogTrims
	LogWatermarks
	StoreWrites
	StoreFlushes
	ControlWrites
	DiskProbes
	Compiles
	// History is for indexing the writes that an adjudicator remembers.
	History
	// Scans is for the pages of long scans, which give way to all other work.
	Scans
	firstLogLane
	Lanes = firstLogLane + logLanes
)

// logLanes is well above the number of logs in which a node votes.
const logLanes = 32

// LogWrites returns the lane for the writes of a commit log. Logs are synced side by side, since
// a commit waits for all of them: in turn, nine logs would make a slow disk nine times slower.
func LogWrites(log cluster.LogID) Lane { return firstLogLane + Lane(log%logLanes) }

// Env is a core's world. Now, Send and Post are safe for concurrent use.
type Env interface {
	// Now is the monotonic clock.
	Now() time.Duration
	// Send sends a message to a part of a node, which may be this one. It may be lost, delayed or
	// overtaken. Nobody may change a message once it is sent.
	Send(to cluster.NodeID, part Part, message wire.Value)
	// Post hands an event to a part of this node. Events are neither lost nor reordered.
	Post(part Part, event any)
	// Background runs work in a lane, and then done, if that is not nil, as part of the core.
	Background(lane Lane, work, done func())
	// Crash stops the process, which has met something that it cannot safely go on from.
	Crash(err error)
	Rand() *rand.Rand
	Logger() *slog.Logger
}

// Early keeps messages for an epoch that this node has not heard of yet. News of an epoch races
// with its first messages, and dropping the winners would cost a time-out at every hand-off.
type Early struct{ held []earlyMessage }

type earlyMessage struct {
	from    cluster.Process
	message any
}

const maxEarly = 1024

// Hold keeps a message, unless too many are kept already.
func (e *Early) Hold(from cluster.Process, message any) {
	if len(e.held) < maxEarly {
		e.held = append(e.held, earlyMessage{from, message})
	}
}

// Replay hands the messages to the core again.
func (e *Early) Replay(core Core) {
	held := e.held
	e.held = nil
	for _, m := range held {
		core.Handle(m.from, m.message)
	}
}

// Every tells when something periodic is due. The zero value is due at once.
type Every struct{ next time.Duration }

// Due reports whether it is time, and if so starts the next period.
func (e *Every) Due(now, period time.Duration) bool {
	if now < e.next {
		return false
	}
	e.next = now + period
	return true
}

// Wait returns how long it is until it is due.
func (e *Every) Wait(now time.Duration) time.Duration { return max(e.next-now, 0) }
