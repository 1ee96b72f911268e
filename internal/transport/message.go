// Package transport carries messages between nodes.
package transport

import (
	"fmt"
	"reflect"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// Class picks a message's connection, so that bulk cannot delay commits, nor commits the pings by
// which nodes know that each other are alive.
type Class uint8

// The classes. Each has a connection of its own, except that Probe shares Urgent's.
const (
	Urgent Class = iota
	Normal
	// Pages are large answers that a client waits for. They give way to commits, but never queue behind a copy.
	Pages
	// Bulk is what no client waits for.
	Bulk
	// Probe messages test the direct link, and so are never relayed.
	Probe
)

// Kind identifies a message type on the wire. Each package has its own ten.
type Kind uint8

type registration struct {
	kind  Kind
	class Class
	make  func() wire.Value
}

var (
	byType = map[reflect.Type]*registration{}
	byKind [256]*registration
)

// Register makes *T a message. It is for package initialization.
func Register[T any, P interface {
	*T
	wire.Value
}](kind Kind, class Class) {
	if byKind[kind] != nil {
		panic(fmt.Sprintf("message kind %d is registered twice", kind))
	}
	byKind[kind] = &registration{kind, class, func() wire.Value { return P(new(T)) }}
	byType[reflect.TypeFor[P]()] = byKind[kind]
}

// ClassOf returns the class of a registered message.
func ClassOf(message wire.Value) Class {
	if m, ok := message.(deferrable); ok && m.CanWait() {
		return Bulk
	}
	return byType[reflect.TypeOf(message)].class
}

// A deferrable message says itself whether it is Bulk. It may then be overtaken by others of its kind.
type deferrable interface{ CanWait() bool }

// Envelope is a message with its addresses. It names both ends, since a third node may relay it.
type Envelope struct {
	// Format is that of the sender's cluster, and not the newest that both ends speak. So a release sends nothing new until
	// its upgrade is finalized, and any member can relay any message.
	Format wire.Format
	From   cluster.Process
	// Cluster is the one whose files the sender has, or 0.
	Cluster uint64
	To      cluster.NodeID
	Part    actor.Part
	Message wire.Value
}

// Wrap returns the envelope in which a process sends a message.
func Wrap(board *cluster.Board, to cluster.NodeID, part actor.Part, message wire.Value) *Envelope {
	return &Envelope{Format: board.Format(), From: board.Self, Cluster: board.Cluster.Load(), To: to, Part: part, Message: message}
}

// IsForeignTo reports whether a process must not get the message. A node that is started on another cluster's files, or on those of
// an abandoned history, is asked for rows and entries until its last process has been given up, and would answer from those.
// Pings pass, so that both can say why.
func (e *Envelope) IsForeignTo(board *cluster.Board) bool {
	if !board.Formats.Has(e.Format) {
		return true
	}
	if own := board.Cluster.Load(); own != 0 && e.Cluster != 0 && own != e.Cluster {
		return ClassOf(e.Message) != Probe
	}
	view := board.View.Load()
	if view == nil || view.Epoch.Generation == 0 || e.To != board.Self.Node || e.Part == actor.Control {
		return false
	}
	// Control judges each process by its pings, and the view names only those that have passed.
	return view.Peer(e.From.Node).Process != e.From
}

// Fields implements wire.Value.
func (e *Envelope) Fields(c *wire.Codec) {
	wire.Stamp(c, &e.Format)
	e.From.Fields(c)
	wire.Fixed(c, &e.Cluster)
	wire.String(c, &e.To)
	wire.Int(c, &e.Part)
	var kind Kind
	if !c.Decoding() {
		kind = byType[reflect.TypeOf(e.Message)].kind
	}
	wire.Int(c, &kind)
	c.Require(e.Part < actor.Parts && byKind[kind] != nil)
	if c.Err() != nil {
		return
	}
	if c.Decoding() {
		e.Message = byKind[kind].make()
	}
	e.Message.Fields(c)
}

// Refused tells control that a node's machine is up and its process is not. That is surer than
// silence, which may be a cut or a pause.
type Refused struct{ Node cluster.NodeID }

// NextHop returns the node to which a message for to should be handed.
func NextHop(view *cluster.View, to cluster.NodeID, class Class) cluster.NodeID {
	if via := view.Peer(to).Via; via != "" && class != Probe {
		return via
	}
	return to
}
