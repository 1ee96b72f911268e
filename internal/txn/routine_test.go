package txn

import (
	"testing"
	"time"

	"tidewater/internal/adjudicator"
)

// answering is a routine that answers every call.
type answering struct{ adjudicator.Routine }

func (answering) Run(adjudicator.Source, uint64, []byte, time.Duration) *adjudicator.Result {
	return &adjudicator.Result{Answer: []byte("secret")}
}

func (answering) Program(dst, _ []byte) []byte { return dst }

func TestReadThatAnOlderGatewaySendsIsNotRun(t *testing.T) {
	open := Routines(func([]byte) adjudicator.Routine { return answering{} })
	rerun := NewRunner(func(Tx, []byte, []byte) ([]byte, bool, error) { return []byte("secret"), true, nil })
	for mark, wantsAnswer := range map[byte]bool{0: true, onlyReads: false} {
		template, arguments := NewTemplate("app", nil).Bytes, BeginArguments(nil, "")
		template[0] |= mark
		routine := open(template)
		if result := routine.Run(nil, 1, arguments, adjudicator.MaxWork); (result != nil) != wantsAnswer {
			t.Errorf("with mark %d the routine gives %v", mark, result)
		}
		result := rerun(nil, routine.Program(nil, arguments), adjudicator.Allowance{Work: adjudicator.MaxWork})
		if (result.Answer != nil) != wantsAnswer {
			t.Errorf("with mark %d the rerun gives %q", mark, result.Answer)
		}
	}
}
