package reservation

import (
	"slices"
	"time"

	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
	"tidewater/internal/base/wire"
)

// maxBlockerVisits bounds the search for those who keep one request waiting, since all commits wait for a description.
const maxBlockerVisits = 64

// RowLock says that a client holds rows of a table, or waits for some. It is only for showing.
type RowLock struct {
	Client             Client
	Table              keys.Table
	Exclusive, Granted bool
	Waited             time.Duration
	BlockedBy          []Client
}

// Fields implements wire.Value.
func (l *RowLock) Fields(c *wire.Codec) {
	l.Client.Fields(c)
	wire.Int(c, &l.Table)
	wire.Flags(c, &l.Exclusive, &l.Granted)
	wire.Int(c, &l.Waited)
	wire.Slice(c, &l.BlockedBy)
}

// Fields implements wire.Value.
func (by *Client) Fields(c *wire.Codec) {
	wire.Fixed(c, &by.Gateway)
	wire.Int(c, &by.Ticket)
}

// Describe lists, in no order, the explicit locks and all who wait for another client. It changes nothing.
func (q *Queue) Describe(now time.Duration) (list []RowLock) {
	for by, c := range q.clients {
		var tables []keys.Table
		for _, r := range c.requests {
			for i := 0; r.state == Granted && r.Explicit && i < len(r.Locks); i++ {
				if table := r.Locks[i].Table(); !slices.Contains(tables, table) {
					tables, list = append(tables, table), append(list, RowLock{Client: by, Table: table, Granted: true})
				}
			}
			list = q.describeWait(list, r, now)
			for _, commit := range r.waiters { // A commit is not among its client's requests.
				if commit.state == Blocked {
					list = q.describeWait(list, commit, now)
				}
			}
		}
	}
	return list
}

func (q *Queue) describeWait(list []RowLock, r *Request, now time.Duration) []RowLock {
	if r.parkedOn == nil || r.parkedOn.Client == r.Client || len(r.Locks) == 0 {
		return list
	}
	wanted, blockers, visits := &r.Locks[0], []Client{r.parkedOn.Client}, maxBlockerVisits
	for i := range min(len(r.Locks), maxBlockerVisits) {
		q.held.FindWithin(&visits, &r.Locks[i], lock.Last, func(e *lock.Entry[*Request]) bool {
			if holder := e.Owner.Client; holder != r.Client {
				if wanted = &r.Locks[i]; !slices.Contains(blockers, holder) {
					blockers = append(blockers, holder)
				}
			}
			visits--
			return visits <= 0
		})
	}
	return append(list, RowLock{Client: r.Client, Table: wanted.Table(), Exclusive: wanted.Mode == lock.Exclusive, Waited: now - r.arrivedAt, BlockedBy: blockers})
}
