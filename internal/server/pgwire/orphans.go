package pgwire

import (
	"io"
	"time"

	"tidewater/internal/transport/nowait"
)

// orphanPeriod is how often the server looks for statements whose client has gone.
const orphanPeriod = time.Second

// stopOrphans cancels statements whose client has gone, until done is closed. A connection's goroutine does
// not watch its socket while it runs one, and an endless loop would keep a core for minutes.
func (s *Server) stopOrphans(done <-chan struct{}) {
	ticker := time.NewTicker(orphanPeriod)
	defer ticker.Stop()
	for {
		select {
		case <-done:
			return
		case <-ticker.C:
		}
		for _, c := range s.slowConns() {
			if !nowait.HungUp(c.socket) {
				continue
			}
			// To read TLS may be to write, which this client can hold up.
			s.handlers.Go(func() {
				if !c.saidGoodbye() {
					c.kill()
				}
			})
		}
	}
}

// slowConns returns the connections that are handling the same input as at the last call.
func (s *Server) slowConns() (slow []*conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		phase := c.phase.Load()
		if phase%2 == 1 && phase == c.seenPhase {
			slow = append(slow, c)
		}
		c.seenPhase = phase
	}
	return slow
}

// terminate is the whole of a Terminate message.
var terminate = [headerLen]byte{msgTerminate, 0, 0, 0, 4}

// saidGoodbye reports whether a client that has hung up sent Terminate last. Such a client has not failed, and what it sent
// before runs to its end, as in PostgreSQL. That costs no more than if it had stayed, and its connection still counts.
func (c *conn) saidGoodbye() bool {
	if !c.reading.TryLock() {
		return true // Its statement has just ended, or an earlier call will decide.
	}
	defer c.reading.Unlock()
	// All that is left has arrived, so this waits for nothing, and takes only the memory that the socket gives up. fill will meet any error again.
	rest, _ := io.ReadAll(c.stream)
	c.readAhead = append(c.readAhead, rest...)
	c.noteRead(rest)
	return c.lastRead == terminate
}

// noteRead keeps the last bytes, since a read may end within a Terminate.
func (c *conn) noteRead(data []byte) {
	data = data[max(len(data)-headerLen, 0):]
	copy(c.lastRead[copy(c.lastRead[:], c.lastRead[len(data):]):], data)
}

// read is the stream's Read, but begins with what saidGoodbye has taken.
func (c *conn) read(p []byte) (n int, err error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	if len(c.readAhead) > 0 {
		n = copy(p, c.readAhead)
		c.readAhead = c.readAhead[n:]
		return n, nil
	}
	n, err = c.stream.Read(p)
	c.noteRead(p[:n])
	return n, err
}
