package session

import (
	"tidewater/internal/sql/engine"
	"tidewater/internal/sql/monitor"
	"tidewater/internal/sql/types"
)

// meter returns nil beside an adjudicator.
func (r *runner) meter() *monitor.Meter {
	if r.session == nil {
		return nil
	}
	return &r.session.monitored.Meter
}

// metered shows the progress of a COPY FROM, whose data has all arrived.
func (r *runner) metered(plan *engine.Plan, next func() ([]types.Value, error)) func() ([]types.Value, error) {
	meter, received := r.meter(), monitor.Counts{Bytes: len(r.op.copyData)}
	if f := r.op.copyFile; f != nil {
		received.Bytes += int(f.size)
	}
	meter.Begin(monitor.Progress{Phase: monitor.Loading, Table: plan.Copy.Table, Counts: received})
	return func() ([]types.Value, error) {
		row, err := next()
		if err == nil {
			meter.Add(monitor.Counts{Rows: 1})
		}
		return row, err
	}
}
