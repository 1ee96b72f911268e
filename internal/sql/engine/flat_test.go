package engine

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/sql/advisory"
	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/fused"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// way is one in which a call can be run.
type way uint8

const (
	byClosures way = iota
	byFlatProgram
	byFusedProgram
)

// called runs a statement as a call, and commits nothing. It returns all that a commit would have, "failed", or "" if a flat program gave up.
func (db *database) called(e *Engine, sql string, draws uint64, how way) string {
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
	if how != byClosures {
		program, own := x.Flatten(p), &txn.FlatTx{Watch: &tx.Stopwatch}
		if program == nil {
			return ""
		}
		own.Begin(rows, nil, time.Hour)
		x.Repeat(own)
		if how == byFusedProgram {
			result, tag = runFused(x, program, rows, &sink)
		} else {
			result = own.Result(nil, fail.Try(func() { tag = x.RunFlat(program, nil, &sink) }))
		}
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

// runFused returns nil if the program cannot be fused, or gives up.
func runFused(x *Executor, flat *Flat, rows adjudicator.Source, sink Sink) (result *adjudicator.Result, tag Tag) {
	program, tx := flat.Fused(), &fused.Tx{Frame: sync.OnceValue(x.BeginFused)}
	if tx.Begin(rows); program == nil {
		return nil, tag
	}
	_ = fail.Try(func() {
		count, finished := program.Run(tx)
		if !finished {
			return
		}
		if row, sent := program.Sent(nil); sent {
			fail.If(sink.Row(row))
		}
		result, tag = tx.Result(nil), flat.Tag(count)
	})
	return result, tag
}

// quiet leaves out of a trace what a flat program asks only once.
type quiet struct{ *trace }

func (quiet) AdmitWriter(advisory.Name) error { return nil }

func TestFlatProgramsDoWhatClosuresDo(t *testing.T) {
	const requests = 150
	succeeded, gaveUp := map[way]int{}, map[way]int{}
	seeds := 2 * *typedSeeds
	for seed := range uint64(seeds) {
		g, flat, closures := &inventor{Rand: rand.New(rand.NewPCG(seed, 1)), plain: seed%2 == 1}, New(), New()
		flat.UseShortcuts(exec.UsualShortcuts().Without(exec.RowsAhead)) // Those would draw their random numbers in another order.
		closures.UseShortcuts(exec.UsualShortcuts().Without(exec.RowsAhead | exec.TypedPrograms))
		schema := g.schema()
		db := newDatabase(t, schema)
		for i := range uint64(requests) {
			if i == 100 { // The rows so far then lack a column.
				db.must("ALTER TABLE t0 ADD later int DEFAULT 7; ALTER TABLE t1 ADD later text")
			}
			sql := g.request(i < 25)
			want := db.called(closures, sql, i<<20, byClosures)
			for _, how := range []way{byFlatProgram, byFusedProgram} {
				switch got := db.called(flat, sql, i<<20, how); {
				case got == "":
					gaveUp[how]++
				case got != want:
					t.Fatalf("seed %d:\n%s\n%s\nway %d:\n%s\nclosures:\n%s", seed, schema, sql, how, got, want)
				case got != "failed":
					succeeded[how]++
				}
			}
			_, _ = db.traced(db.engine, sql, i<<20, true)
		}
	}
	if t.Log(succeeded, gaveUp); succeeded[byFlatProgram] < requests*seeds/3 || succeeded[byFusedProgram] < requests*seeds/60 {
		t.Errorf("by their ways, only %v statements succeeded, and %v gave up", succeeded, gaveUp)
	}
}
