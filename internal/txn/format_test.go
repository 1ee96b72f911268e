package txn

import (
	"testing"

	"tidewater/internal/adjudicator"
)

func TestProgramOfAnotherFormatGoesBackToItsGateway(t *testing.T) {
	run := NewRunner(func(Tx, []byte, []byte) ([]byte, bool, error) { return nil, true, nil })
	program := beginUniform(newTestGateway(t), "app", nil).appendProgram(nil, []byte("sql"))
	for _, want := range []adjudicator.Ending{adjudicator.Finished, adjudicator.NeedsGateway} {
		if result := run(new(countingSource), program, adjudicator.Allowance{Work: adjudicator.MaxWork}); result.Ending != want {
			t.Errorf("a program of format %d ends as %v", program[clientBytes], result.Ending)
		}
		program[clientBytes]++
	}
}
