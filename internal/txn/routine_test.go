package txn

import (
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/lock"
	"tidewater/internal/base/keys"
)

// answering is a routine that gives every call one result.
type answering struct {
	adjudicator.Routine
	result adjudicator.Result
}

func (a answering) Run(adjudicator.Source, uint64, []byte, time.Duration) *adjudicator.Result {
	return &a.result
}

func (answering) Program(dst, _ []byte) []byte { return dst }

func openAnswering(onlyRead bool, result adjudicator.Result) adjudicator.Routine {
	return Routines(func([]byte) adjudicator.Routine { return answering{result: result} })(NewTemplate("app", onlyRead, nil).Bytes)
}

func TestOnlyItsRoutineRunsARead(t *testing.T) {
	rerun := NewRunner(func(Tx, []byte, []byte) ([]byte, bool, error) { return []byte("secret"), true, nil })
	for _, onlyRead := range []bool{false, true} {
		routine, arguments := openAnswering(onlyRead, adjudicator.Result{}), BeginArguments(nil, "")
		if result := routine.Run(nil, 1, arguments, adjudicator.MaxWork); result.Ending != adjudicator.Finished || routine.(adjudicator.Reader).OnlyReads() != onlyRead {
			t.Errorf("for a read (%t) the routine gives %v", onlyRead, result)
		}
		result := rerun(nil, routine.Program(nil, arguments), adjudicator.Allowance{Work: adjudicator.MaxWork})
		if (result.Answer == nil) != onlyRead {
			t.Errorf("for a read (%t) the rerun gives %q", onlyRead, result.Answer)
		}
	}
}

func TestReadThatWritesOrLocksIsGivenUp(t *testing.T) {
	for _, result := range []adjudicator.Result{{Writes: make([]keys.Write, 1)}, {Locked: make([]lock.Lock, 1)}} {
		if got := openAnswering(true, result).Run(nil, 1, BeginArguments(nil, ""), adjudicator.MaxWork); got.Ending != adjudicator.NeedsGateway {
			t.Errorf("the routine gives %v", got)
		}
	}
}
