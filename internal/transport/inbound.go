package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"sync"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
)

// firstBuffer is all that most connections ever need, since they carry only pings, or nothing.
const firstBuffer = 8 << 10

// A lender has ready called whenever a connection has input, until reclaim. Meanwhile a read that would wait
// fails with os.ErrDeadlineExceeded. It returns nil if it cannot do that.
type lender func(ready func()) (reclaim func())

// inbound delivers or relays the messages that come on one connection.
//
// A connection of class Normal is lent to the reactor, so that the thread which finds a message also acts on it.
// The connection's own goroutine reads the other classes, and frames beyond quickBytes.
type inbound struct {
	mesh   *Mesh
	buffer *bufio.Reader
	frames frameReader
	// envelope keeps the names of the last message, which are mostly those of the next.
	envelope Envelope

	// While reclaim is not nil the connection is lent, and mu guards the fields above too. returned ends a loan.
	mu       sync.Mutex
	reclaim  func()
	returned chan error
}

// dispatch serves a connection from a peer, until that fails.
func (m *Mesh) dispatch(from io.Reader, lend lender, peer cluster.NodeID) error {
	in := &inbound{mesh: m, buffer: bufio.NewReaderSize(from, firstBuffer), returned: make(chan error, 1)}
	in.frames = frameReader{from: in.buffer, trickling: func() {
		for _, part := range []actor.Part{actor.CommitLog, actor.Frontier, actor.Gateway} {
			m.opts.Deliver(m.opts.Board.Self, part, &Trickling{peer})
		}
	}}
	for {
		message, err := in.next()
		if err == nil && ClassOf(message) == Normal {
			err = in.lend(lend)
		}
		if err != nil {
			return err
		}
	}
}

// next reads one message, and passes it on.
func (in *inbound) next() (wire.Value, error) {
	e, board := &in.envelope, in.mesh.opts.Board
	defer func() { e.Message = nil }()
	switch err := in.frames.read(maxFrame, e); {
	case err != nil:
		return nil, err
	case e.IsForeignTo(board):
	case e.To == board.Self.Node:
		in.mesh.opts.Deliver(e.From, e.Part, e.Message)
	case board.View.Load().Epoch.Member(e.To) != nil:
		in.mesh.link(e.To, ClassOf(e.Message)).push(e)
	}
	return e.Message, nil
}

// lend returns when the connection needs its goroutine again.
func (in *inbound) lend(lend lender) error {
	in.mu.Lock()
	in.reclaim = lend(in.ready)
	lent := in.reclaim != nil
	in.mu.Unlock()
	if !lent {
		return nil
	}
	in.ready() // Nothing will announce what is buffered already.
	select {
	case err := <-in.returned:
		return err
	case <-in.mesh.ctx.Done():
	}
	in.mu.Lock()
	defer in.mu.Unlock()
	in.giveBack(nil)
	return in.mesh.ctx.Err()
}

// ready passes on the messages that have come whole.
func (in *inbound) ready() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for in.reclaim != nil {
		err := in.peekFrame()
		if err == nil {
			_, err = in.next()
		}
		switch {
		case err == nil:
		case errors.Is(err, os.ErrDeadlineExceeded):
			return
		case errors.Is(err, bufio.ErrBufferFull):
			in.giveBack(nil)
		default:
			in.giveBack(err)
		}
	}
}

// giveBack ends the loan, if there is one. The caller holds mu.
func (in *inbound) giveBack(err error) {
	if in.reclaim != nil {
		in.reclaim()
		in.reclaim = nil
		in.returned <- err
	}
}

// peekFrame returns nil if the next message can be read without waiting.
func (in *inbound) peekFrame() error {
	if len(in.frames.unpacked) > 0 {
		return nil
	}
	header, err := in.buffer.Peek(frameHeader)
	if err != nil {
		return err
	}
	size := int(binary.LittleEndian.Uint32(header) &^ packedBit)
	if in.buffer.Size() == firstBuffer && max(frameHeader+size, in.buffer.Buffered()) >= firstBuffer {
		in.buffer = bufio.NewReaderSize(in.buffer, quickBytes) // Once the first is empty, reads pass it by.
		in.frames.from = in.buffer
	}
	if size > in.buffer.Size()-frameHeader {
		return bufio.ErrBufferFull
	}
	if _, err = in.buffer.Peek(frameHeader + size); err != nil && size > tricklePiece {
		in.frames.notePiece()
	}
	return err
}
