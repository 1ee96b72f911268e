package store

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/transport"
)

const (
	// maxLag is how far a store's reported frontier may trail a read before others are preferred.
	maxLag = time.Second
	// replyTimeout, plus two round trips, is when a request to a live store is taken for lost. It is
	// long, since asking again makes an overload worse. A store that falls quiet is left sooner.
	replyTimeout       = 1500 * time.Millisecond
	reviewEvery        = 50 * time.Millisecond
	maxBatch, maxSpare = 512, 8
	// LeastRate, in bytes a second, is how fast rows must arrive for the wait to count as progress.
	LeastRate = 128 << 10
)

// Why a Read fails.
var (
	ErrTooOld      = errors.New("no store has the snapshot any more")
	ErrTooMuch     = errors.New("the rows are larger than the read has room for")
	ErrUnavailable = errors.New("no store that has the rows answers")
)

// Read is a request for some keys, or else for a page of a scan, from whichever stores have them.
type Read struct {
	// Spare names a node that is not to be asked for what another of its site can give as well.
	Spare cluster.NodeID
	At    clock.Timestamp
	// Rows name the keys, and get their versions and values.
	Rows []recent.Row
	Scan *Scan
	Form Form
	// Filter lets a store leave out of its page the rows that do not match, if the scan is long or the store is at another
	// site. Pages cross between sites no faster than copies do, so a table's worth of them would take seconds.
	Filter []byte
	// Parts, if not nil, take the place of the Scan's buckets. Each page then has the rows of a Summary of Program.
	Parts   []Part
	Program []byte
	// Pages get a page from each store that took part in Scan.
	Pages []Page
	// ByBucket asks for a page of each bucket instead.
	ByBucket bool

	// MaxBytes, if not 0, ends a read of keys whose values pass it, if there are more to ask for.
	MaxBytes int
	// Deadline is when to give up, by the monotonic clock. It is put off while a large page is arriving.
	Deadline time.Duration
	// Done is called as part of the Client's core, with Err set, when it is finished with the Read.
	Done func()
	Err  error

	pending, bytes int
	// Pages that have been announced may take until arrivedBy.
	arrivedBy time.Duration
}

// piece is the part of a Read that one store can answer: a key, or some buckets of a scan.
type piece struct {
	read    *Read
	row     int
	buckets keys.Set
	// from is that of its Part.
	from keys.Key
	// place is where it stood in its request when that was sent.
	place int
	// tried are the stores that have refused or not answered.
	tried  []cluster.NodeID
	tooOld bool
	// apart says that it was left out of a full reply. It then shares a request only with its own Read's
	// pieces, so that one reader of wide rows does not hold up the others again.
	apart bool
}

// request is the pieces that went to a store in one message.
type request struct {
	id uint64
	to cluster.NodeID
	// heard is when it was sent, or when its reply was last seen to be held up by a narrow link.
	sent, heard time.Duration
	// pieces are those that still wait, of so many that were asked for.
	pieces []piece
	asked  int
}

// Client routes reads to stores: in this site if it has the bucket, and otherwise in the nearest
// that does [R10]. It is embedded in a core.
type Client struct {
	env   actor.Env
	board *cluster.Board
	part  actor.Part

	nextID uint64
	// filling are batches of keys that leave at the next Flush. sent await replies, oldest first.
	filling, sent []*request
	// stalled pieces have no store to go to at the moment.
	stalled []piece
	// spare has memory for the pieces of later batches.
	spare  [][]piece
	review actor.Every
	prober
}

// NewClient returns a client whose replies come to part.
func NewClient(env actor.Env, board *cluster.Board, part actor.Part) *Client {
	return &Client{env: env, board: board, part: part, nextID: env.Rand().Uint64()}
}

// Start begins a read.
func (c *Client) Start(r *Read) {
	view := c.board.View.Load()
	r.Err, r.Pages, r.pending, r.bytes, r.arrivedBy = nil, nil, 1, 0, 0
	switch {
	case r.Scan == nil:
		r.pending += len(r.Rows)
		c.routeKeys(view, r)
	case r.Parts != nil:
		r.pending += len(r.Parts)
		for _, part := range r.Parts {
			c.routeScan(view, piece{read: r, buckets: part.Buckets, from: part.From})
		}
	case r.ByBucket:
		for bucket := range r.Scan.Buckets.Each() {
			p := piece{read: r}
			p.buckets.Add(bucket)
			r.pending++
			c.routeScan(view, p)
		}
	default:
		r.pending++
		c.routeScan(view, piece{read: r, buckets: r.Scan.Buckets})
	}
	r.finishPiece()
}

// Received returns how many bytes of rows a Read that is done has brought.
func (r *Read) Received() int { return r.bytes }

func (r *Read) isGivenUp(now time.Duration) bool { return now > r.Deadline }

func (r *Read) finishPiece() {
	if r.pending--; r.pending == 0 {
		r.Done()
	}
}

func (c *Client) route(view *cluster.View, p piece) {
	switch {
	case p.read.Err != nil:
		p.read.finishPiece()
	case p.read.isGivenUp(c.env.Now()):
		p.read.Err = ErrUnavailable
		p.read.finishPiece()
	case p.read.Scan != nil:
		c.routeScan(view, p)
	default:
		c.routeKey(view, p)
	}
}

// routeKeys chooses a store once for all the buckets that lie alike.
func (c *Client) routeKeys(view *cluster.View, r *Read) {
	type route struct {
		buckets keys.Set
		to      cluster.NodeID
	}
	const fewKeys, maxRoutes = 4, 16
	routes := make([]route, 0, maxRoutes)
	for i := range r.Rows {
		p, bucket, known := piece{read: r, row: i}, r.Rows[i].Key.Bucket(), 0
		for known < len(routes) && !routes[known].buckets.Has(bucket) {
			known++
		}
		if known == len(routes) && known < maxRoutes && len(r.Rows) > fewKeys {
			if to := c.holderFor(view, bucket, &p); to != nil {
				routes = append(routes, route{alike(view, bucket, to.Site), to.Node})
			}
		}
		if known < len(routes) {
			c.join(routes[known].to, p)
		} else {
			c.routeKey(view, p)
		}
	}
}

func (c *Client) routeKey(view *cluster.View, p piece) {
	peer := c.holderFor(view, p.read.Rows[p.row].Key.Bucket(), &p)
	if peer == nil {
		c.stall(p)
		return
	}
	c.join(peer.Node, p)
}

// join adds a piece to the batch that goes to a store at the next Flush.
func (c *Client) join(node cluster.NodeID, p piece) {
	for _, batch := range slices.Backward(c.filling) {
		if batch.to == node && len(batch.pieces) < maxBatch && p.goesWith(&batch.pieces[0]) {
			batch.pieces = append(batch.pieces, p)
			return
		}
	}
	var pieces []piece
	if last := len(c.spare) - 1; last >= 0 {
		pieces, c.spare = c.spare[last], c.spare[:last]
	}
	c.filling = append(c.filling, &request{to: node, pieces: append(pieces, p)})
}

// keepSpare takes the pieces of a batch that has been answered.
func (c *Client) keepSpare(pieces []piece) {
	if clear(pieces); len(c.spare) < maxSpare {
		c.spare = append(c.spare, pieces[:0])
	}
}

func (p *piece) goesWith(other *piece) bool { return p.read == other.read || !p.apart && !other.apart }

func (c *Client) routeScan(view *cluster.View, p piece) {
	var nodes []cluster.NodeID
	shares := map[cluster.NodeID]keys.Set{}
	for bucket := range p.buckets.Each() {
		var node cluster.NodeID
		if peer := c.scanHolder(view, bucket, &p); peer != nil {
			node = peer.Node
		}
		share, known := shares[node]
		if !known {
			nodes = append(nodes, node)
		}
		share.Add(bucket)
		shares[node] = share
	}
	p.read.pending += len(nodes) - 1
	for _, node := range nodes {
		p.buckets = shares[node]
		if node == "" {
			c.stall(p)
			continue
		}
		near := view.Peer(node).Site == view.Self().Site
		if near && p.read.Scan.short() && !p.apart && p.read.Program == nil && p.read.Form == Rows {
			c.join(node, p)
			continue
		}
		m := &scanRequest{id: c.track(&request{to: node, pieces: []piece{p}}), reply: c.part, at: p.read.At, scan: *p.read.Scan, form: p.read.Form}
		m.scan.Buckets, m.program, m.from = p.buckets, p.read.Program, p.from
		if !near || m.scan.Long() {
			m.filter = p.read.Filter
		}
		c.env.Send(node, actor.Frontier, m)
	}
}

// stall sets aside a piece that every store has refused, to try them all again in a moment.
func (c *Client) stall(p piece) {
	if p.tooOld {
		p.read.Err = ErrTooOld
		p.read.finishPiece()
		return
	}
	p.tried = nil
	c.stalled = append(c.stalled, p)
}

func (c *Client) track(r *request) uint64 {
	c.nextID++
	r.id, r.sent, r.heard = c.nextID, c.env.Now(), c.env.Now()
	for i := range r.pieces {
		r.pieces[i].place = i
	}
	r.asked, c.sent = len(r.pieces), append(c.sent, r)
	return r.id
}

// take removes and returns the request that a reply with so many results answers, or nil.
func (c *Client) take(id uint64, results int) *request {
	i := slices.IndexFunc(c.sent, func(r *request) bool { return r.id == id && r.asked == results })
	if i < 0 {
		return nil
	}
	r := c.sent[i]
	c.sent = slices.Delete(c.sent, i, i+1)
	return r
}

func (c *Client) retry(p piece, node cluster.NodeID, refusal Refusal) {
	p.tried = append(slices.Clip(p.tried), node)
	p.tooOld = p.tooOld || refusal == TooOld
	c.route(c.board.View.Load(), p)
}

// retryScan asks a damaged store for half the buckets at a time, if no sound one is left. Each of the
// others may be damaged in another bucket.
func (c *Client) retryScan(p piece, node cluster.NodeID, refusal Refusal) {
	view := c.board.View.Load()
	if refusal != NotHere || p.buckets.Len() == 1 || !view.Peer(node).Status.Store.Damaged {
		c.retry(p, node, refusal)
		return
	}
	half := p
	half.buckets = keys.Set{}
	for bucket := range p.buckets.Each() {
		if 2*half.buckets.Len() < p.buckets.Len() {
			half.buckets.Add(bucket)
		}
	}
	p.buckets = p.buckets.Without(half.buckets)
	p.read.pending++
	c.route(view, half)
	c.route(view, p)
}

func (p *piece) takePage(page Page) {
	page.Buckets = p.buckets
	p.read.Pages, p.read.bytes = append(p.read.Pages, page), p.read.bytes+page.Size()
	p.read.finishPiece()
}

// asGet returns what a piece asks for in a batch.
func (p *piece) asGet() get {
	if p.read.Scan == nil {
		return get{key: p.read.Rows[p.row].Key, at: p.read.At}
	}
	return get{scan: new(*p.read.Scan), at: p.read.At}
}

func (c *Client) takeResult(p *piece, from cluster.NodeID, result *result) {
	if p.read.Scan != nil && result.refusal == Answered && result.page == nil {
		result.refusal = NotHere // The reply is malformed, and another store may do better.
	}
	switch read := p.read; result.refusal {
	case Answered:
		if read.Scan != nil {
			p.takePage(*result.page)
			return
		}
		row := &read.Rows[p.row]
		row.Version, row.Value, read.bytes = result.version, result.value, read.bytes+len(result.value)
		read.finishPiece()
	case noRoom:
		if read.Err == nil && read.MaxBytes != 0 && read.bytes > read.MaxBytes {
			read.Err = ErrTooMuch
		}
		p.apart = true
		c.route(c.board.View.Load(), *p)
	default:
		c.retry(*p, from, result.refusal)
	}
}

// Handle reports whether the message was for the client.
func (c *Client) Handle(from cluster.Process, message any) bool {
	switch m := message.(type) {
	case *getReply:
		if c.takeProbe(from.Node, m, c.env.Now()) {
			break
		}
		if r := c.take(m.id, len(m.results)); r != nil {
			for i := range r.pieces {
				c.takeResult(&r.pieces[i], r.to, &m.results[r.pieces[i].place])
			}
			c.keepSpare(r.pieces)
		}
	case *scanReply:
		if r := c.take(m.id, 1); r != nil && m.refusal != Answered {
			c.retryScan(r.pieces[0], r.to, m.refusal)
		} else if r != nil {
			r.pieces[0].takePage(m.page)
		}
	case *pageNotice:
		if i := slices.IndexFunc(c.sent, func(r *request) bool { return r.id == m.id }); i >= 0 {
			read := c.sent[i].pieces[0].read
			read.arrivedBy = max(read.arrivedBy, c.env.Now()) + time.Duration(m.size)*time.Second/LeastRate
		}
	case *transport.Trickling:
		for _, r := range c.sent {
			if m.Carries(c.board.View.Load().Peer(r.to)) {
				r.keepWaiting(c.env.Now())
			}
		}
	default:
		return false
	}
	return true
}

// keepWaiting is for a request whose store's messages are arriving slowly. If a large page of its own Read is among
// them, that is progress. Should they stop, there is then still time to ask another store.
func (r *request) keepWaiting(now time.Duration) {
	r.heard = now
	if read := r.pieces[0].read; now < read.arrivedBy {
		read.Deadline = max(read.Deadline, now+3*replyTimeout)
	}
}

// Flush sends the keys that have gathered, and gives up on stores that do not answer. It returns how long it
// can go without being called again.
func (c *Client) Flush(now time.Duration) time.Duration {
	due := c.probe(c.board.View.Load(), now)
	if len(c.filling) > 0 {
		due = min(due, now+overdueAfter)
	}
	if c.review.Due(now, reviewEvery) {
		c.reviewRequests(now)
	}
	for _, batch := range c.filling {
		m := &getRequest{id: c.track(batch), reply: c.part, gets: make([]get, len(batch.pieces))}
		for i := range batch.pieces {
			p := &batch.pieces[i]
			m.gets[i], m.at = p.asGet(), max(m.at, p.read.At)
			if batch.to == c.board.Self.Node {
				m.gets[i].key = slices.Clone(m.gets[i].key) // It is not encoded, and may outlive the Read.
			}
		}
		c.env.Send(batch.to, actor.Frontier, m)
	}
	clear(c.filling)
	c.filling = c.filling[:0]
	return due - now
}

// Awaits reports whether any store has yet to answer.
func (c *Client) Awaits() bool { return len(c.sent) > 0 }

func (c *Client) reviewRequests(now time.Duration) {
	view := c.board.View.Load()
	var lost []*request
	c.sent = slices.DeleteFunc(c.sent, func(r *request) bool {
		peer := view.Peer(r.to)
		timeout := replyTimeout
		if peer.Quiet {
			timeout = reviewEvery
		}
		wasAway := !peer.Alive || peer.Since > r.sent && r.to != c.board.Self.Node
		// One client's short timeout is no reason to send the others' keys to a store that is further away.
		r.pieces = slices.DeleteFunc(r.pieces, func(p piece) bool {
			givenUp := p.read.isGivenUp(now)
			if givenUp {
				c.stalled = append(c.stalled, p) // Routing it ends it.
			}
			return givenUp
		})
		gone := wasAway || now > r.heard+timeout+2*peer.RTT || len(r.pieces) == 0
		if gone {
			lost = append(lost, r)
		}
		return gone
	})
	stalled := c.stalled
	c.stalled = nil
	for _, p := range stalled {
		c.route(view, p)
	}
	for _, r := range lost {
		for _, p := range r.pieces {
			c.retry(p, r.to, Behind)
		}
	}
}
