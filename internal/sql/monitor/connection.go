package monitor

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/prefetch"
	"tidewater/internal/base/wire"
	"tidewater/internal/sql/advisory"
)

// State is what a connection is doing.
type State uint8

// The states.
const (
	Idle State = iota
	Active
	IdleInTransaction
	IdleInFailedTransaction
	states
)

// String returns PostgreSQL's words.
func (s State) String() string {
	return [states]string{"idle", "active", "idle in transaction", "idle in transaction (aborted)"}[s]
}

// Wait is what a connection is waiting for.
type Wait uint32

// The waits.
const (
	NoWait Wait = iota
	ClientWait
	SnapshotWait
	RowLockWait
	CommitWait
	AdvisoryLockWait
	TableLockWait
	waits
)

// Event returns a wait_event_type and a wait_event, which are empty for NoWait.
func (w Wait) Event() (kind, event string) {
	return [waits]string{"", "Client", "IPC", "Lock", "IPC", "Lock", "Lock"}[w],
		[waits]string{"", "ClientRead", "Snapshot", "transactionid", "Commit", "advisory", "relation"}[w]
}

// Client is what never changes of a connection.
type Client struct {
	ID, Database uint32
	User         string
	// UserOID tells apart the roles that have had that name. It is 0 if the client was let in without one.
	UserOID uint32
	// Address is invalid if the client did not come over IP.
	Address netip.AddrPort
	// Ticket is how the adjudicator knows it.
	Ticket reservation.Client
}

// Activity is a connection at one moment, as pg_stat_activity shows it.
type Activity struct {
	Client
	Node        cluster.NodeID
	Application string
	State       State
	Wait        Wait
	// Query is the one that runs, or else the last.
	Query   string
	QueryID int64
	// These say how long ago something began, or are 0 if it has not. Ages need no agreement between clocks.
	ConnectionAge, TransactionAge, QueryAge, StateAge time.Duration
	// Claims are its advisory and table locks. RowLocks are added from the adjudicator's answer.
	Claims   []Claim
	RowLocks []reservation.RowLock
	Progress Progress
}

// Fields implements wire.Value. The Node and the Query are the answer's business.
func (a *Activity) Fields(c *wire.Codec) {
	wire.Int(c, &a.ID)
	wire.Int(c, &a.Database)
	wire.String(c, &a.User)
	wire.Int(c, &a.UserOID)
	address, _ := a.Address.MarshalBinary() // It cannot fail.
	if wire.Bytes(c, &address); c.Decoding() {
		c.Require(a.Address.UnmarshalBinary(address) == nil)
	}
	wire.Fixed(c, &a.Ticket.Gateway)
	wire.Int(c, &a.Ticket.Ticket)
	wire.Slice(c, &a.Claims)
	wire.String(c, &a.Application)
	wire.Int(c, &a.State)
	wire.Int(c, &a.Wait)
	c.Require(a.State < states && a.Wait < waits)
	wire.Int(c, &a.QueryID)
	a.Progress.Fields(c)
	for _, age := range [...]*time.Duration{&a.ConnectionAge, &a.TransactionAge, &a.QueryAge, &a.StateAge} {
		wire.Int(c, age)
	}
}

// Signal is what one connection may do to another.
type Signal uint8

// The signals.
const (
	Cancel Signal = iota
	Terminate
)

// Connection follows one client. Its methods are for the goroutine that serves the client.
//
// A node has thousands, each of which is idle for a round trip, and so is out of the processor's caches by then.
// That is most of what counting costs. So a Connection is part of its session's own memory, and a usual request
// follows no pointer out of it but to the Form and the entry, which all connections share.
type Connection struct {
	wait  atomic.Uint32
	Meter Meter

	// mu is for other goroutines to read the fields up to the ledger, the application and the locks. The client's own reads them without.
	mu      sync.Mutex
	state   State
	query   string
	queryID int64
	// These are readings of Now, or 0.
	transactionBegan, queryBegan, stateChanged time.Duration

	ledger

	monitor     *Monitor
	client      Client
	application string
	// held are its advisory and table locks. It has waited for wanted since wantedAt, unless that is 0.
	held      map[advisory.Claim]bool
	wanted    advisory.Claim
	wantedAt  time.Duration
	connected time.Duration
	signal    func(Signal)
}

// Prefetch asks the processor for what a usual request touches.
func (c *Connection) Prefetch() {
	prefetch.Unread(c)
	prefetch.FieldsToWrite(c, &c.monitor)
}

// Connect lists a new Connection until its Close. signal may be called on any goroutine, and must not block.
func (m *Monitor) Connect(c *Connection, client Client, signal func(Signal)) {
	c.monitor, c.client, c.signal, c.connected = m, client, signal, Now()
	c.stateChanged, c.calls = c.connected, c.room[:0]
	c.owner = unique.Make(owner{client.User, client.UserOID, client.Database})
	m.mu.Lock()
	defer m.mu.Unlock()
	m.connections[client.ID] = c
}

// Close takes the connection off the list.
func (c *Connection) Close() {
	m := c.monitor
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.connections[c.client.ID] == c {
		delete(m.connections, c.client.ID)
	}
}

// maxApplication is PostgreSQL's limit on a name.
const maxApplication = 63

// SetApplication takes the setting application_name.
func (c *Connection) SetApplication(application string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.application = shorten(application, maxApplication)
}

// Await says what the connection waits for from now on, and returns what it was waiting for.
func (c *Connection) Await(w Wait) (before Wait) { return Wait(c.wait.Swap(uint32(w))) }

func (c *Connection) show(text string, id int64, at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.query, c.queryID, c.queryBegan = text, id, at
	c.Meter.end()
	if c.state == Idle {
		c.transactionBegan = at
	}
	if c.state != Active {
		c.state, c.stateChanged = Active, at
	}
}

func (c *Connection) rest(state State, at time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.state, c.stateChanged = state, at
	c.Meter.end()
	if state == Idle {
		c.transactionBegan = 0
	}
}

// maxQueryBytes bounds the distinct query texts in one node's answer. Those beyond it are cut short.
const (
	maxQueryBytes = 1 << 20
	shortText     = 32
)

// describeConnections lists the one with an id, or all if that is 0.
func (m *Monitor) describeConnections(id uint32) (list []Activity) {
	var connections []*Connection
	m.mu.Lock()
	if id == 0 {
		connections = slices.Collect(maps.Values(m.connections))
	} else if c := m.connections[id]; c != nil {
		connections = append(connections, c)
	}
	m.mu.Unlock()

	texts, room := map[string]bool{}, maxQueryBytes
	for _, c := range connections {
		a := c.describe()
		switch {
		case texts[a.Query]:
		case room > 0:
			texts[a.Query], room = true, room-len(a.Query)
		default:
			a.Query = shorten(a.Query, shortText)
		}
		list = append(list, a)
	}
	return list
}

func (c *Connection) describe() Activity {
	c.mu.Lock()
	defer c.mu.Unlock()
	at := Now()
	age := func(began time.Duration) time.Duration {
		if began == 0 {
			return 0
		}
		return max(at-began, 1)
	}
	a := Activity{
		Client: c.client, Application: c.application, State: c.state, Wait: ClientWait, Query: c.query, QueryID: c.queryID,
		ConnectionAge: age(c.connected), TransactionAge: age(c.transactionBegan), QueryAge: age(c.queryBegan), StateAge: age(c.stateChanged),
	}
	if c.state == Active {
		a.Wait = Wait(c.wait.Load())
	}
	c.Meter.with(func(p *Progress) { a.Progress = *p })
	c.describeClaims(&a, at)
	return a
}

// deliverSignal checks the user, since that is whom the sender was allowed to signal.
func (m *Monitor) deliverSignal(id uint32, user string, signal Signal) {
	m.mu.Lock()
	c := m.connections[id]
	m.mu.Unlock()
	if c == nil || c.client.User != user {
		return
	}
	if signal == Terminate {
		c.Close()
	}
	c.signal(signal)
}
