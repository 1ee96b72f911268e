package node

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"tidewater/internal/base/cluster"
	"tidewater/internal/server/backup"
	"tidewater/internal/sql/catalog"
)

// handleBackups adds the pages of backups, archives and restores.
func (n *node) handleBackups(mux *http.ServeMux) {
	handle := func(pattern string, page backupPage) { mux.Handle(pattern, n.copying(page)) }
	handle("GET /backup", backup.Server.Backup)
	handle("GET /archive", backup.Server.Archive)
	handle("GET /archive/end", backup.Server.ArchiveEnd)
	handle("POST /marks/{kind}", backup.Server.Mark)
	handle("GET /restore/count", backup.Server.Count)
	handle("POST /restore/{id}/{step}", backup.Server.Restore)
	handle("POST /restore/table/{id}/{step}", backup.Server.RestoreTable)
}

type backupPage func(backup.Server, http.ResponseWriter, *http.Request)

// transacting is for pages that run transactions, which must have ended before the store is closed.
func (n *node) transacting(page func(*process, http.ResponseWriter, *http.Request)) http.HandlerFunc {
	return n.running(func(p *process, w http.ResponseWriter, r *http.Request) {
		if !p.copies.TryRLock() {
			http.Error(w, fmt.Sprintf("node %s is stopping", n.Name), http.StatusServiceUnavailable)
			return
		}
		defer p.copies.RUnlock()
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(p.alive, cancel)()
		defer hangUpAfter(p.alive, http.NewResponseController(w))()
		page(p, w, r.WithContext(ctx))
	})
}

// hangUpAfter makes a page's reads and writes fail soon after a process has begun to stop, which leaves it time to say why.
// A slow client would otherwise keep the node from starting over. The result must be called before the page returns.
func hangUpAfter(alive context.Context, conn *http.ResponseController) (stop func()) {
	const grace = time.Second
	returned, ended := make(chan struct{}), make(chan struct{})
	watching := context.AfterFunc(alive, func() {
		defer close(ended)
		for { // The page may set a later deadline meanwhile.
			select {
			case <-time.After(grace):
				_, _ = conn.SetReadDeadline(time.Now()), conn.SetWriteDeadline(time.Now()) // What has no deadlines cannot stall.
			case <-returned:
				return
			}
		}
	})
	return func() {
		if close(returned); !watching() {
			<-ended
		}
	}
}

// copying serves a backupPage to any superuser, who could do as much in SQL.
func (n *node) copying(page backupPage) http.HandlerFunc {
	return n.transacting(func(p *process, w http.ResponseWriter, r *http.Request) {
		server := backup.Server{
			Database: p.Gateway, Cluster: n.Cluster.Name, Log: p.Gateway.Log, Unready: n.unready, Migrate: p.migrateRestored,
			Epoch: func() *cluster.Epoch { return p.board.View.Load().Epoch },
		}
		// guard has checked the password.
		if user, _, _ := r.BasicAuth(); n.Security.PasswordFile != "" && user != catalog.Founder {
			server.User = &user
		}
		if server.Admit(r.Context(), w) {
			n.lasting(n.auditCopy(func(w http.ResponseWriter, r *http.Request) { page(server, w, r) }))(w, r)
		} else {
			n.auditRefusal(r, insufficientPrivilege)
		}
	})
}

// reachWait bounds what a store in trouble, or a core that is stuck, adds to a scrape.
const reachWait = 250 * time.Millisecond

// reachCollector gives the last figures that the node could read, and none before the first.
type reachCollector struct {
	collector
	last atomic.Pointer[backup.Reach]
	// reading keeps reads that hang from piling up.
	reading sync.Mutex
}

func (c *reachCollector) refresh() {
	if !c.reading.TryLock() {
		return
	}
	defer c.reading.Unlock()
	if p := c.current.Load(); p != nil && p.copies.TryRLock() {
		defer p.copies.RUnlock()
		if reach, err := backup.ReadReach(p.alive, p.Gateway); err == nil {
			c.last.Store(&reach)
		}
	}
}

func (c *reachCollector) Collect(metrics chan<- prometheus.Metric) {
	refreshed := make(chan struct{})
	go func() {
		c.refresh()
		close(refreshed)
	}()
	select {
	case <-refreshed:
	case <-time.After(reachWait):
	}
	if reach, s := c.last.Load(), scrape(metrics); reach != nil {
		s.gauge("backup_timestamp_seconds", "The time as of which the newest whole backup was taken, or 0.", float64(reach.Backup.UnixMilli())/1e3)
		s.gauge("archive_timestamp_seconds", "The time up to which commits have been archived, or 0.", float64(reach.Archive.UnixMilli())/1e3)
	}
}
