package node

import (
	"fmt"
	"net/http"

	"tidewater/internal/base/actor"
	"tidewater/internal/server/admin"
	"tidewater/internal/sql/catalog"
	"tidewater/internal/storage/verify"
	"tidewater/internal/txn"
)

// maxRowText bounds the name of a row whose copies differ.
const maxRowText = 1000

// verify is the node's end of `tidewater verify`. A transaction gives it a fresh timestamp, and keeps that readable at every store.
func (n *node) verify(p *process, w http.ResponseWriter, r *http.Request) {
	if !p.verifying.TryLock() {
		http.Error(w, fmt.Sprintf("node %s is comparing copies for somebody else; wait for that to end", n.Name), http.StatusConflict)
		return
	}
	defer p.verifying.Unlock()
	session := p.Gateway.NewSession()
	defer session.Close()
	tx, err := session.Begin(r.Context(), txn.Options{Isolation: txn.RepeatableRead})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	done := make(chan *verify.Report, 1)
	request := &verify.Request{At: tx.Snapshot(), Done: func(report *verify.Report) { done <- report }}
	p.loops[actor.Control].Post(actor.Frontier, request)
	select {
	case report := <-done:
		writeJSON(w, admin.Verification{At: request.At, Report: *report, Names: nameRows(tx, report.Named)})
	case <-r.Context().Done():
		request.Abandoned.Store(true)
		http.Error(w, fmt.Sprintf("node %s is stopping; run this again at another", n.Name), http.StatusServiceUnavailable)
	}
}

// nameRows gives each row's key in full as well, since the catalog may be what cannot be read.
func nameRows(tx txn.Tx, rows []verify.Difference) (names []string) {
	c := catalog.Empty()
	if stored, err := catalog.Read(tx); err == nil {
		if decoded, err := stored.Decode(); err == nil {
			c = decoded
		}
	}
	for _, d := range rows {
		table, columns := nameKey(c, d.Key, maxRowText)
		names = append(names, fmt.Sprintf("%s, %s (key %.*x)", table, columns, maxRowText, []byte(d.Key)))
	}
	return names
}

func (s scrape) comparison(p *process) {
	c := p.board.Comparison.Load()
	s.counter("verify_rows", "Rows and index entries whose copies were compared under this node's lead.", &p.Verifier.Counters.Rows)
	s.counter("verify_differences", "Times that the copies of a row were found to differ under this node's lead.", &p.Verifier.Counters.Differences)
	s.counter("spot_checks", "Commits of this node's clients that were run again on the stores, and compared.", &p.Gateway.Counters.SpotChecks)
	s.counter("spot_checks_failed", "Commits whose answer or rows differed when they were run again.", &p.Gateway.Counters.WrongCommits)
	s.counter("spot_checks_skipped", "Commits that were picked to be run again, and could not be judged.", &p.Gateway.Counters.SpotsSkipped)
	s.gauge("verify_disputed_rows", "Rows whose copies differ with no clear majority.", float64(c.Disputed))
	s.gauge("verify_progress", "Share of the buckets that the present pass of the comparison has been through.", c.Share)
	s.gauge("verify_timestamp_seconds", "When the last comparison that reached every copy began, or 0.", float64(c.Whole)/1e9)
}
