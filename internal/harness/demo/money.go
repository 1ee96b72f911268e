package demo

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewater/internal/harness/lab"
)

// A moneyCount adds up all balances again and again, at one node after another. Traffic only moves
// money, so a snapshot that showed half of a commit, or a lost update, would change the total.
type moneyCount struct {
	opening int64
	cancel  context.CancelFunc
	running sync.WaitGroup

	mu     sync.Mutex
	counts int
	last   time.Time
	wrong  error
}

func total(ctx context.Context, n lab.Node, patience time.Duration) (cents int64, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := pgx.Connect(ctx, n.SQL)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	const sum = "SELECT ((SELECT sum(balance) FROM cards) + (SELECT sum(balance) FROM accounts))::bigint"
	return cents, conn.QueryRow(ctx, sum).Scan(&cents)
}

// countMoney takes the opening total, and goes on counting until stop.
func countMoney(ctx context.Context, l *lab.Lab) (*moneyCount, error) {
	began := time.Now()
	opening, err := total(ctx, l.Nodes[0], time.Minute)
	if err != nil {
		return nil, fmt.Errorf("add up the balances: %w", err)
	}
	// With many cards, count less often, so as not to crowd out the traffic.
	interval := max(time.Second, 2*time.Since(began))
	m := &moneyCount{opening: opening, last: time.Now()}
	ctx, m.cancel = context.WithCancel(ctx)
	m.running.Go(func() {
		for turn := 0; ; turn++ {
			select {
			case <-ctx.Done():
				return
			case <-time.After(interval):
			}
			site := l.Select(lab.Sites[turn%len(lab.Sites)])
			n := site[turn/len(lab.Sites)%len(site)]
			m.running.Go(func() {
				// A node that is dead or cut off gives no total, which is its right.
				if cents, err := total(ctx, n, 5*interval); err == nil {
					m.record(n, cents)
				}
			})
		}
	})
	return m, nil
}

func (m *moneyCount) record(n lab.Node, cents int64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.counts, m.last = m.counts+1, time.Now()
	if cents != m.opening && m.wrong == nil {
		m.wrong = fmt.Errorf("node %s counted %d cents, but there are %d", n.Name, cents, m.opening)
	}
}

// stop returns an error if any count was wrong.
func (m *moneyCount) stop() error {
	m.cancel()
	m.running.Wait()
	return m.wrong
}

func (m *moneyCount) verdict() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.wrong != nil {
		return "WRONG"
	}
	if age := time.Since(m.last); age > 5*time.Second {
		return fmt.Sprintf("not counted for %.0f s", age.Seconds())
	}
	return "adds up"
}

func (m *moneyCount) String() string {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.wrong != nil {
		return m.wrong.Error()
	}
	return fmt.Sprintf("%d cents in each of %d counts under traffic", m.opening, m.counts)
}
