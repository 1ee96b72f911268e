package upgrade

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"tidewater/internal/harness/lab/labtest"
	"tidewater/internal/server/status"
)

// pay sends a named request that could be a call, and reports whether it has committed.
func (c client) pay(name string) bool {
	if _, err := c.conn.Exec(c.t.Context(), fmt.Sprintf("SET tidewater.next_name = '%s'", name)).ReadAll(); err != nil {
		c.t.Error(err)
	}
	err := c.conn.ExecParams(c.t.Context(), "UPDATE till SET n = n + 1 WHERE id = $1", [][]byte{[]byte("1")}, nil, nil, nil).Read().Err
	if refusal, ok := errors.AsType[*pgconn.PgError](err); err != nil && (!ok || refusal.Code != "23505") {
		c.t.Error(err)
	}
	return err == nil
}

// Only the first node, which is the adjudicator, has the last release. That knows none of the ties between these senders and the office.
func TestFalseIsFinalUnderAnAdjudicatorOfTheLastRelease(t *testing.T) {
	l := newLab(t)
	l.Install(lastRelease.build(t))
	up(t, l)
	connect(t, l.Nodes[0]).expect("", `CREATE TABLE till (id int PRIMARY KEY, n int); INSERT INTO till VALUES (1, 0); GRANT ALL ON till TO PUBLIC;
		CREATE USER office; CREATE USER moved; CREATE USER unplaced;
		ALTER ROLE office SET tidewater.name_space = fares; ALTER ROLE moved SET tidewater.name_space = fares`)
	l.Install(labtest.Binary)
	for _, n := range l.Nodes[1:] {
		check(t, errors.Join(l.Drain(n.Name), l.Start(n.Name)))
		for _, other := range l.Nodes {
			eventually(t, other.Name+" calls the cluster healthy", func() bool { return report(t, other).Health == status.Healthy })
		}
	}
	connect(t, l.Nodes[2]).expect("", "ALTER ROLE moved SET tidewater.name_space = gates")

	office := connectAs(t, l.Nodes[1], "office", "tidewater")
	for _, user := range []string{"moved", "unplaced", "tidewater"} {
		sender := connectAs(t, l.Nodes[2], user, "tidewater")
		for i := range 40 {
			name, committed := fmt.Sprint(user, i), false
			var sending sync.WaitGroup
			sending.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond) // So that some request crosses the false on its way.
				committed = sender.pay(name)
			})
			told := office.query(fmt.Sprintf("SELECT committed FROM tidewater.outcome('%s')", name))
			if sending.Wait(); committed && told == "f" {
				t.Errorf("%s has committed, and the office is told that it has not", name)
				break
			}
		}
	}
}
