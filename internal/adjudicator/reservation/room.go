package reservation

// The fuller the queue, the fewer locks it lets one client have. So those who fill it are refused before the
// rest, and its memory is bounded by the last size here and a few locks for each connection.
var shares = [...]struct{ queueOver, clientMost int }{
	{queueOver: 1 << 20, clientMost: 10_000},
	{queueOver: 5 << 18, clientMost: 1000},
	{queueOver: 6 << 18, clientMost: 64},
}

// HasRoom reports whether a client may have so many more locks.
func (q *Queue) HasRoom(by Client, more int) bool {
	for _, share := range shares {
		if more > 0 && q.Locks()+more > share.queueOver && q.hasMoreThan(by, share.clientMost-more) {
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
