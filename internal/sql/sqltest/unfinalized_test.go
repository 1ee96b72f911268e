package sqltest

import (
	"sync/atomic"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/sql/session"
	"tidewater/internal/txn/txntest"
)

// upgradingServer has format 9 until its upgrade is finalized.
func upgradingServer(t *testing.T) (s server, finalize func()) {
	t.Parallel()
	var format atomic.Uint32
	format.Store(uint32(wire.Format9))
	engine := session.NewEngine()
	engine.FollowFormat(func() wire.Format { return wire.Format(format.Load()) })
	return server{t, serveWith(t, engine, txntest.New(txntest.Options{}))}, func() { format.Store(uint32(wire.Format10)) }
}

func TestNothingIsDefinedThatTheLastReleaseCannotRun(t *testing.T) {
	s, finalize := upgradingServer(t)
	c := s.connect("tidewater", "tidewater")
	c.must("CREATE TABLE t (id int, prefix text CHECK (prefix <> 'ART'), at timestamptz)", "CREATE INDEX ON t ((at AT TIME ZONE 'CET'))",
		"SELECT now() AT TIME ZONE 'IST'")
	later := map[string]string{
		"CREATE INDEX ON t ((prefix || id))":                                 "42P17",
		"ALTER TABLE t ADD code text GENERATED ALWAYS AS ('N' || id) STORED": "42P17",
		"CREATE INDEX ON t ((at AT TIME ZONE 'IST'))":                        "22023",
		"ALTER TABLE t ADD CHECK (at = date_trunc('day', at, 'art'::text))":  "22023",
	}
	for sql, code := range later {
		c.gives(sql, "ERROR "+code)
	}
	finalize()
	for sql := range later {
		c.must(sql)
	}
}
