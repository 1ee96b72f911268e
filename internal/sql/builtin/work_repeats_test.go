package builtin

import (
	"slices"
	"strings"
	"testing"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

// With no watchdog, only the estimate keeps a call from making megabytes of a few kilobytes.
func TestTextThatIsRepeatedIsPaidForInAdvance(t *testing.T) {
	text, long := types.Text, types.NewText(strings.Repeat("a", 2000))
	for name, call := range map[string]struct {
		of   []typ
		args []value
	}{
		"array_to_string": {[]typ{fail.Must(types.ArrayOf(text)), text, text}, []value{types.NewArray(make([]value, 1000)), types.NewText(""), long}},
		"format":          {[]typ{text, text}, []value{types.NewText(strings.Repeat("%1$s", 1000)), long}},
		"replace":         {[]typ{text, text, text}, []value{long, types.NewText("a"), long}},
	} {
		f := fail.Must(Function(name, call.of))
		if work, made := f.Work(call.args), len(fail.Must(f.Call(stillEnv{}, call.args)).Text()); work < made {
			t.Errorf("%s is charged %d for making %d bytes", name, work, made)
		}
	}
}

// To quote a byte takes 20 to 35 times as long as to copy it.
func TestFormatPaysForQuoting(t *testing.T) {
	f, long := fail.Must(Function("format", []typ{types.Text, types.Text})), strings.Repeat("a", 4000)
	for _, specifier := range []string{"%1$I", "%1$-3L"} {
		if work := f.Work([]value{types.NewText(strings.Repeat(specifier, 100)), types.NewText(long)}); work < 10*100*len(long) {
			t.Errorf("%s is charged %d for quoting %d bytes", specifier, work, 100*len(long))
		}
	}
}

func TestFunctionIsChargedAsItsOperator(t *testing.T) {
	shared := 0
	for name, overloads := range functions {
		for operator, its := range operators {
			for _, o := range overloads {
				if !slices.Contains(its, o) {
					continue
				}
				shared++
				f, op := instances(name, o)[0], instances(operator, o)[0]
				combinations(f.Args, nil, func(args []value) {
					if op.Work != nil && f.Work(args) != op.Work(args) {
						t.Fatalf("%s is charged %d, and %s %d", name, f.Work(args), operator, op.Work(args))
					}
				})
			}
		}
	}
	if shared == 0 {
		t.Error("no function shares an operator's code")
	}
}
