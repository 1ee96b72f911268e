package engine

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// called runs a statement as a call, and commits nothing. It returns all that a commit would have, "failed", or "" if a flat program gave up.
func (db *database) called(e *Engine, sql string, draws uint64, flat bool) string {
	snapshot := db.begin(txn.Serializable)
	defer snapshot.Rollback()
	var tx txn.CallTx
	tx.Elapsed = func() time.Duration { return 0 }
	rows, env, x := txntest.Source{Tx: snapshot}, &trace{draws: draws}, e.NewExecutor()
	fail.If(tx.Begin(rows, 1, nil, time.Hour))
	fail.If(x.Begin(&tx, quiet{env}))
	p, err := x.Plan(db.query(sql))
	if err != nil {
		return "failed"
	}
	var tag Tag
	var result *adjudicator.Result
	sink := textSink{columns: p.Columns}
	if flat {
		program, own := x.Flatten(p), &txn.FlatTx{Watch: &tx.Stopwatch}
		if program == nil {
			return ""
		}
		own.Begin(rows, nil, time.Hour)
		x.Repeat(own)
		result = own.Result(nil, fail.Try(func() { tag = x.RunFlat(program, nil, &sink) }))
	} else {
		tag, err = x.Run(p, nil, &sink)
		result = tx.Result(nil, err)
	}
	switch {
	case result == nil:
		return ""
	case result.Ending != adjudicator.Finished:
		return "failed"
	}
	for i, hash := range result.Hashes {
		if hash != result.Writes[i].Key.Hash() {
			db.t.Fatalf("%s: write %d has another key's hash", sql, i)
		}
	}
	return fmt.Sprintln(sink.rows, tag, result.Writes, result.Locked, env.log.String())
}

// quiet leaves out of a trace what a flat program asks only once.
type quiet struct{ *trace }

func (quiet) AdmitWriter(advisory.Name) error { return nil }

func TestFlatProgramsDoWhatClosuresDo(t *testing.T) {
	const requests = 150
	succeeded, gaveUp := 0, 0
	for seed := range uint64(*typedSeeds) {
		g, flat, closures := &inventor{Rand: rand.New(rand.NewPCG(seed, 1))}, New(), New()
		flat.UseShortcuts(exec.UsualShortcuts().Without(exec.RowsAhead)) // Those would draw their random numbers in another order.
		closures.UseShortcuts(exec.UsualShortcuts().Without(exec.RowsAhead | exec.TypedPrograms))
		schema := g.schema()
		db := newDatabase(t, schema)
		for i := range uint64(requests) {
			if i == 100 { // The rows so far then lack a column.
				db.must("ALTER TABLE t0 ADD later int DEFAULT 7; ALTER TABLE t1 ADD later text")
			}
			sql := g.request(i < 25)
			switch got, want := db.called(flat, sql, i<<20, true), db.called(closures, sql, i<<20, false); {
			case got == "":
				gaveUp++
			case got != want:
				t.Fatalf("seed %d:\n%s\n%s\nflat:\n%s\nclosures:\n%s", seed, schema, sql, got, want)
			case got != "failed":
				succeeded++
			}
			_, _ = db.traced(db.engine, sql, i<<20, true)
		}
	}
	if t.Log(succeeded, gaveUp); succeeded < requests**typedSeeds/3 {
		t.Errorf("only %d statements succeeded as flat programs, and %d gave up", succeeded, gaveUp)
	}
}
