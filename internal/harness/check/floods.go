package check

import (
	"crypto/tls"
	"net"
	"net/url"
	"strconv"
	"syscall"
	"time"
)

// floodSize returns how many connections a flood keeps open at each of two nodes: more than a node of the
// check's own lab has files, if the check itself has enough.
func floodSize() int {
	files := syscall.Rlimit{Cur: 1024}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // the guess above will do
	return int(min(files.Cur/3, hostileFiles+512))
}

func hostOf(address string) string {
	u, err := url.Parse(address)
	if err != nil {
		return address
	}
	return u.Host
}

func httpAddress(n *node) string { return hostOf(n.HTTP) }
func sqlAddress(n *node) string  { return hostOf(n.SQL) }
func peerAddress(n *node) string { return n.peer }

// crowd opens connections to a port at two sites, leaves them idle for a while, and then replaces them all
// the time. Every other one sends an opening, and none sends more.
func (s *assault) crowd(address func(*node) string, opening string) {
	// That is 4,000 a second at each node.
	const perTick, tick = 40, 10 * time.Millisecond
	for _, n := range s.targets[:2] {
		s.workers.Go(func() {
			open := make([]net.Conn, floodSize())
			ticker := time.NewTicker(tick)
			defer ticker.Stop()
			for i := 0; s.ctx.Err() == nil; i++ {
				if i == len(open) {
					sleep(s.ctx, leastAttack/2)
				}
				if i%perTick == 0 {
					<-ticker.C
				}
				reset(open[i%len(open)])
				c, err := (&net.Dialer{Timeout: time.Second}).DialContext(s.ctx, "tcp", address(n))
				if open[i%len(open)] = c; err == nil && i%2 == 0 {
					_, err = c.Write([]byte(opening))
				}
				s.note(err)
			}
			for _, c := range open {
				reset(c)
			}
		})
	}
}

// reset closes a connection so that it leaves no port of the check's waiting.
func reset(c net.Conn) {
	if tcp, ok := c.(*net.TCPConn); ok {
		_ = tcp.SetLinger(0) // It is closed in any case.
		tcp.Close()
	}
}

// takeConnections logs in at one node until it is refused, or has as many as the check can spare.
func takeConnections(s *assault) {
	const atOnce = 96
	for range atOnce {
		s.workers.Go(func() {
			for range floodSize() / atOnce {
				c, err := s.connect(s.targets[0], nobody)
				if s.note(err); err == nil {
					defer c.Conn().Close()
				}
			}
			<-s.ctx.Done()
		})
	}
}

// guessPasswords has the nodes hash guesses, which costs the guesser nothing.
func guessPasswords(s *assault) {
	for i := range 32 * len(s.targets) {
		s.workers.Go(func() {
			for web := newWebClient(); s.ctx.Err() == nil; {
				status, _, err := get(s.ctx, web, s.targets[i%len(s.targets)].HTTP+"/status", nobody)
				if err != nil {
					s.note(err)
				} else {
					s.count("HTTP " + strconv.Itoa(status))
				}
			}
		})
	}
}

// greetAndHangUp has two nodes answer the same first message of a TLS handshake, as fast as they will.
func greetAndHangUp(s *assault) {
	near, far := net.Pipe()
	defer near.Close()
	go tls.Client(far, &tls.Config{InsecureSkipVerify: true}).Handshake()
	hello := make([]byte, 16<<10)
	size, _ := near.Read(hello) // Without it the attack is answered by nobody, which its record shows.
	for i := range 64 {
		s.workers.Go(func() {
			for s.ctx.Err() == nil {
				c, err := (&net.Dialer{Timeout: time.Second}).DialContext(s.ctx, "tcp", peerAddress(s.targets[i%2]))
				if err == nil {
					_, err = c.Write(hello[:size])
				}
				if err == nil {
					_ = c.SetDeadline(time.Now().Add(time.Second))
					_, err = c.Read(make([]byte, 1))
				}
				s.note(err)
				reset(c)
			}
		})
	}
}
