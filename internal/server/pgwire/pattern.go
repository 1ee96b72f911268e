package pgwire

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/sql/session"
)

// A connection keeps the bytes of each small request and of its replies. If the session says that the request has a shortcut,
// they become a pattern: all but the parameters in the one, and all but the results in the other. A later request that fits the
// pattern is served by a loop. So the loop knows nothing of what the messages mean, and sends what the session once did.

const (
	// maxLoopBytes bounds a request that a loop serves, and the replies from which its pattern is learnt.
	maxLoopBytes      = 8 << 10
	maxSharedPatterns = 1024
)

// recording has the present request and its replies so far.
type recording struct {
	request, replies []byte
	// abandoned says that they will make no pattern, and prepares that the request parses a named statement.
	abandoned, prepares bool
}

func (r *recording) addMessage(message []byte) {
	r.prepares = r.prepares || message[0] == msgParse && len(message) > headerLen && message[headerLen] != 0
	switch message[0] {
	case msgParse, msgBind, msgDescribe, msgExecute, msgFlush, msgSync:
		r.request = r.extended(r.request, message)
	default:
		r.abandoned = true
	}
}

func (r *recording) addReplies(data []byte) {
	if len(r.request) > 0 {
		r.replies = r.extended(r.replies, data)
	}
}

func (r *recording) extended(kept, data []byte) []byte {
	if r.abandoned = r.abandoned || len(kept)+len(data) > maxLoopBytes; r.abandoned {
		return kept
	}
	return append(kept, data...)
}

// reset follows a request. The next is not recorded if it goes on with a transaction.
func (r *recording) reset(status byte) {
	if cap(r.request)+cap(r.replies) > smallBuffer {
		r.request, r.replies = nil, nil
	}
	*r = recording{request: r.request[:0], replies: r.replies[:0], abandoned: status != 'I'}
}

// pattern never changes, and connections share it.
type pattern struct {
	binds []bindPattern
	// end is what follows the last Bind, up to and with the Sync.
	end []byte
	// replies has what comes before each result, and lastly what comes after them.
	replies [][]byte
	// statements are the names of those that it binds or describes.
	statements []string
	size       int
}

// bindPattern is a Bind, and the messages between it and the one before.
type bindPattern struct {
	before []byte
	// names are those of the portal and the statement, as they are sent.
	names   []byte
	params  int
	results session.Formats
}

// nextMessage returns nil unless data begins with a whole message.
func nextMessage(data []byte) (message, rest []byte) {
	if len(data) < headerLen {
		return nil, data
	}
	length := binary.BigEndian.Uint32(data[1:])
	if length < 4 || uint64(length) >= uint64(len(data)) {
		return nil, data
	}
	return data[:length+1], data[length+1:]
}

// learnRequest reports whether the request is fit for a shortcut: see session.Session.Shortcut. Its messages are known to be well formed.
func (p *pattern) learnRequest(request []byte) bool {
	parsed, bound := false, false
	for len(request) > 0 {
		var whole []byte
		whole, request = nextMessage(request)
		m := message{rest: whole[headerLen:]}
		switch whole[0] {
		case msgParse:
			parsed = true
		case msgExecute:
			if portal := m.string(); !bound || len(portal) > 0 {
				return false
			}
			bound = false
		case msgDescribe:
			if object, name := m.take(1), m.string(); object[0] == 'S' {
				if p.statements = append(p.statements, string(name)); len(name) == 0 && !parsed {
					return false
				}
			}
		case msgBind:
			b := m.bind(nil, nil)
			if bound || len(b.portal) > 0 || len(b.statement) == 0 && !parsed {
				return false
			}
			p.binds = append(p.binds, bindPattern{p.end, slices.Concat([]byte{0}, b.statement, []byte{0}), len(b.params), b.results})
			p.statements, p.end, bound = append(p.statements, string(b.statement)), nil, true
			continue
		}
		p.end = append(p.end, whole...)
	}
	return !bound
}

// learnReplies reports false if the client was told anything that it might not be the next time.
func (p *pattern) learnReplies(replies []byte, sc *session.Shortcut) bool {
	var fixed []byte
	for executes := 0; len(replies) > 0; {
		var whole []byte
		switch whole, replies = nextMessage(replies); whole[0] {
		case 'D':
		case 'C', byte(session.PortalSuspended):
			if executes++; sc.Runs(executes - 1) {
				p.replies, fixed = append(p.replies, fixed), nil
			} else {
				fixed = append(fixed, whole...)
			}
		case byte(session.ParseComplete), byte(session.BindComplete), byte(session.NoData), 't', 'T', 'Z':
			fixed = append(fixed, whole...)
		default:
			return false
		}
	}
	p.replies = append(p.replies, fixed)
	return true
}

// sameBytes reports whether another fits the same requests, and has the same replies.
func (p *pattern) sameBytes(other *pattern) bool {
	sameBind := func(a, b bindPattern) bool {
		return bytes.Equal(a.before, b.before) && bytes.Equal(a.names, b.names) && a.params == b.params && bytes.Equal(a.results, b.results)
	}
	return slices.EqualFunc(p.binds, other.binds, sameBind) && bytes.Equal(p.end, other.end) && slices.EqualFunc(p.replies, other.replies, bytes.Equal)
}

// patterns lets connections share theirs, which then stay in the processor's cache. It is safe for concurrent use.
type patterns struct {
	mu     sync.Mutex
	shared map[string]*pattern
}

func (ps *patterns) share(p *pattern) *pattern {
	key := fmt.Appendf(p.appendRequest(nil), "%x", p.replies)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if known := ps.shared[string(key)]; known != nil {
		return known
	}
	if ps.shared == nil || len(ps.shared) == maxSharedPatterns {
		ps.shared = map[string]*pattern{}
	}
	p.size, ps.shared[string(key)] = len(key), p
	return p
}

// appendRequest appends what is the same for two patterns only if they fit the same requests.
func (p *pattern) appendRequest(dst []byte) []byte {
	for _, b := range p.binds {
		dst = append(append(append(dst, b.before...), msgBind), b.names...)
		dst = append(binary.BigEndian.AppendUint32(dst, uint32(b.params<<16|len(b.results))), b.results...)
	}
	return append(dst, p.end...)
}

// matcher fits requests to patterns. It keeps its buffers from one to the next.
type matcher struct {
	bind bindMessage
	// arguments are those of the last request that fitted.
	arguments session.Arguments
}

// match returns the route of the request with which input begins, and that request's size. It returns nil if there is no such route, or no whole request.
func (m *matcher) match(routes routes, input []byte) (*route, int) {
	for _, r := range routes {
		if rest, ok := m.fit(r, input); ok {
			return r, len(input) - len(rest)
		}
	}
	return nil, 0
}

func (m *matcher) fit(r *route, input []byte) (rest []byte, ok bool) {
	for i := range r.binds {
		want := &r.binds[i]
		if input, ok = bytes.CutPrefix(input, want.before); !ok {
			return nil, false
		}
		var whole []byte
		if whole, input = nextMessage(input); whole == nil || whole[0] != msgBind || !bytes.HasPrefix(whole[headerLen:], want.names) {
			return nil, false
		}
		body := message{rest: whole[headerLen:]}
		m.bind = body.bind(m.bind.params[:0], m.bind.results[:0])
		if !body.whole() || len(m.bind.params) != want.params || !bytes.Equal(m.bind.results, want.results) {
			return nil, false
		}
		if i == 0 {
			m.arguments.Begin(&r.Shortcut)
		}
		if r.Runs(i) {
			m.arguments.Add(m.bind.params, m.bind.results)
		} else if want.params > 0 {
			return nil, false // Nobody else would check them.
		}
	}
	return bytes.CutPrefix(input, r.end)
}
