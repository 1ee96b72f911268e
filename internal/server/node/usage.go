package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"tidewater/internal/server/console"
)

// These are the console's pages that ask the other nodes.

func (n *node) viewer(r *http.Request) console.Viewer {
	if n.isOperator(r) {
		return console.Superuser
	}
	return console.Watcher
}

// asking is for pages that wait for other nodes.
func (n *node) asking(page func(context.Context, *process, console.Viewer) (any, error)) http.HandlerFunc {
	return n.running(func(p *process, w http.ResponseWriter, r *http.Request) {
		if content, err := page(r.Context(), p, n.viewer(r)); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
		} else {
			writeJSON(w, content)
		}
	})
}

func statementsPage(ctx context.Context, p *process, viewer console.Viewer) (any, error) {
	all, err := p.monitor.Statements(ctx)
	if err != nil {
		return nil, err
	}
	return console.Statements(all, viewer), nil
}

func connectionsPage(ctx context.Context, p *process, viewer console.Viewer) (any, error) {
	all, err := p.monitor.Connections(ctx)
	if err != nil {
		return nil, err
	}
	return console.SumUp(all, viewer), nil
}

// measuredTables lets all open consoles share one measurement.
type measuredTables struct {
	mu     sync.Mutex
	tables *console.Tables
	at     time.Time
}

func tablesPage(ctx context.Context, p *process, _ console.Viewer) (any, error) {
	// It reads the store, which must not be closed meanwhile.
	if !p.copies.TryRLock() {
		return nil, errors.New("the node is stopping")
	}
	c := p.readCatalog(ctx)
	p.copies.RUnlock()
	m := &p.tables
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.at) > tablesPeriod {
		tables, err := console.Measure(ctx, p.monitor, c)
		if err != nil {
			return nil, err
		}
		m.tables, m.at = tables, time.Now()
	}
	return m.tables, nil
}
