package system

import (
	"cmp"
	"slices"

	"tidewater/internal/base/keys"
	"tidewater/internal/sql/monitor"
)

// progressView has a row for each connection in the cluster that is in one of some phases. Only those who may see its query see more than its pid.
func progressView(describe func(p *monitor.Progress) row, phases ...monitor.Phase) func(reader, func(row)) {
	return func(r reader, emit func(row)) {
		all := asked(r, (*monitor.Reader).Connections)
		for i := range all.List {
			c := &all.List[i]
			if !slices.Contains(phases, c.Progress.Phase) {
				continue
			}
			described := row{"pid": c.ID, "datid": c.Database}
			if d := r.catalog.Database(c.Database); d != nil {
				described["datname"] = d.Name
			}
			if r.seesQueriesOf(c.User, c.UserOID) {
				described["relid"] = c.Progress.Table
				described.with(describe(&c.Progress))
			}
			emit(described)
		}
	}
}

var (
	copyProgressRows = progressView(func(p *monitor.Progress) row {
		return row{
			"command": choose(p.Phase == monitor.Sending, "COPY TO", "COPY FROM"), "type": "PIPE",
			"bytes_processed": p.Bytes, "bytes_total": 0, "tuples_processed": p.Rows,
		}
	}, monitor.Receiving, monitor.Loading, monitor.Sending)

	// Buckets are alike in size, and so stand in for blocks. A build in one transaction goes through all at once.
	indexProgressRows = progressView(func(p *monitor.Progress) row {
		return row{
			"command": cmp.Or(p.Command, "CREATE INDEX"), "phase": p.Phase.String(), "index_relid": 0,
			"lockers_total": 0, "lockers_done": 0, "current_locker_pid": 0, "blocks_total": choose(p.Parts == 0, 0, keys.Buckets), "blocks_done": p.Buckets,
			"tuples_total": 0, "tuples_done": p.Rows, "partitions_total": p.Parts, "partitions_done": p.PartsDone,
		}
	}, monitor.Indexing, monitor.Repairing)

	alterProgressRows = progressView(func(p *monitor.Progress) row {
		return row{"phase": p.Phase.String(), "tuples_done": p.Rows}
	}, monitor.Rewriting, monitor.Validating)
)
