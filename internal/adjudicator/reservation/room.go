package reservation

// The fuller the queue, the fewer locks it lets one client have. So those who fill it are refused before the
// rest, and its memory is bounded by the last size here and a few locks for each connection.
var shares = [...]struct{ queueOver, clientMost int }{
	{queueOver: 1 << 20, clientMost: 10_000},
	{queueOver: 5 << 18, clientMost: 1000},
	{queueOver: 6 << 18, clientMost: 64},
}

// A role with hundreds of connections can fill the queue all the same. So to a role that has fewer than modestRole
// locks, each of those sizes is larger by roomForOthers.
const roomForOthers, modestRole = 1 << 19, 1 << 17

// HasRoom reports whether a lock request may join the queue.
func (q *Queue) HasRoom(r *Request) bool {
	more := len(r.Locks)
	size := q.Locks() + more
	if q.ofRole[r.Role]+more <= modestRole {
		size -= roomForOthers
	}
	for _, share := range shares {
		if more > 0 && size > share.queueOver && q.hasMoreThan(r.Client, share.clientMost-more) {
			return false
		}
	}
	return true
}

// hasMoreThan counts no further than it must, since a client may have very many requests.
func (q *Queue) hasMoreThan(by Client, locks int) bool {
	c := q.clients[by]
	for i := 0; c != nil && i < len(c.requests) && locks >= 0; i++ {
		locks -= len(c.requests[i].Locks)
	}
	return locks < 0
}

// countLocks adds a lock request's entries to its role's count, or with the sign -1 takes them off.
func (q *Queue) countLocks(r *Request, sign int) {
	if len(r.entries) == 0 || q.indexOf(r.state) == &q.commits {
		return
	}
	if q.ofRole[r.Role] += sign * len(r.entries); q.ofRole[r.Role] == 0 {
		delete(q.ofRole, r.Role)
	}
}
