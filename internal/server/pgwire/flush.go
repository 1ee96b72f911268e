package pgwire

import "tidewater/internal/transport/nowait"

// A Flush shows results, and so makes its transaction interactive. Some drivers send one before every Sync, and wait
// only for that. So a Flush is put off while more input is at hand, wherever a read or a record of TLS happens to end.

// maxLookAhead bounds that input, so that a pipeline which never pauses still gets its results.
const maxLookAhead = 16 << 20

// lookForSync handles the input that has arrived behind a Flush.
func (c *conn) lookForSync() error {
	for read := 0; c.flushWanted && read < maxLookAhead; {
		unhandled := len(c.in) - c.taken
		if !c.fillAtHand() {
			break
		}
		read += len(c.in) - unhandled
		if err := c.handleBuffered(); err != nil {
			return err
		}
	}
	return nil
}

// fillAtHand is fill for input that the client has sent already. It reports whether there was any, and leaves errors to the next fill.
func (c *conn) fillAtHand() bool {
	if nowait.HasInput(c.socket) {
		return c.fill() == nil
	}
	if c.stream == c.socket {
		return false
	}
	// Past its deadline, TLS still gives the records that it has taken from the socket.
	c.wake()
	err := c.fill()
	_ = c.socket.SetReadDeadline(c.deadline) // It fails only if closed. What a wake would say is looked at before the next wait.
	return err == nil
}

// flushSession carries out a Flush that was put off.
func (c *conn) flushSession() {
	if c.flushWanted {
		c.flushWanted = false
		c.session.Flush()
	}
}
