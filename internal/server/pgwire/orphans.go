package pgwire

import (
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
			if nowait.HungUp(c.socket) {
				c.kill()
			}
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
