package builtin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/knownbug"
	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

type stillEnv struct{}

func (stillEnv) TransactionTime() int64 { return 0 }
func (stillEnv) ClockTime() int64       { return 0 }
func (stillEnv) Zone() *time.Location   { return nil }
func (stillEnv) Random() uint64         { return 4 }

// awkward returns values of a type that are likely to take long.
func awkward(t typ) (values []value) {
	const n = 4000
	texts := []string{
		"1", "2000", "t", "2027-01-04", "1 day", "America/New_York", "1e9999", "1e-9999", strings.Repeat("7", n), "0." + strings.Repeat("7", n),
		"[" + strings.Repeat("1,", n) + "1]", "{" + strings.Repeat("1,", n) + "1}", "{1e9999,1e9999}", "[1e9999,1e9999]",
	}
	if t.Kind() == types.KindText || t.Kind() == types.KindBytes {
		for _, piece := range []string{"a", "é ", "Month", "%s", "9", "'", "1 day "} {
			texts = append(texts, strings.Repeat(piece, n))
		}
	}
	for _, text := range texts {
		if v, err := types.ParseText(t, text, nil); err == nil {
			values = append(values, v)
		}
	}
	return values
}

func combinations(of []typ, chosen []value, visit func([]value)) {
	if len(of) == 0 {
		visit(chosen)
		return
	}
	values := awkward(of[0])
	if len(chosen) > 1 {
		values = values[:min(len(values), 2)]
	}
	for _, v := range values {
		combinations(of[1:], append(chosen, v), visit)
	}
}

// TestWorkEstimates logs the functions and casts that take far longer than they are charged. Run it with -v
// after adding one. Such a call is stopped by the watchdog, which costs the adjudicator more than the meter.
func TestWorkEstimates(t *testing.T) {
	const tolerated, least = 16, 256
	worst := map[string]int{}
	measure := func(name string, work int, call func()) {
		if work > 1<<22 {
			return
		}
		took := time.Hour
		for try := 0; try < 3 && int(took) > tolerated*(work+least); try++ {
			began := time.Now()
			_ = fail.Try(call)
			took = min(took, time.Since(began))
		}
		worst[name] = max(worst[name], int(took)/(work+least))
	}
	for name, overloads := range functions {
		for _, o := range overloads {
			if f, err := Function(name, o.Args); err == nil && f.Call != nil && f.Meter == nil {
				combinations(f.Args, nil, func(args []value) {
					work := 0
					if f.Work != nil {
						work = f.Work(args)
					}
					measure(name, work, func() { _, _ = f.Call(stillEnv{}, args) })
				})
			}
		}
	}
	numerics, _ := types.ArrayOf(types.Numeric)
	all := []typ{types.Text, types.Bytea, types.Numeric, types.Float8, types.JSON, types.JSONB, types.Timestamptz, types.Interval, numerics}
	for _, from := range all {
		for _, to := range all {
			if c, ok := Cast(from, to, Explicit); ok && c.Convert != nil {
				for _, v := range awkward(from) {
					work := 0
					if estimate := CastWork(from, to); estimate != nil {
						work = estimate(v)
					}
					measure(from.String()+"::"+to.String(), work, func() { _, _ = c.Convert(stillEnv{}, v) })
				}
			}
		}
	}
	var report []any
	for _, name := range slices.Sorted(maps.Keys(worst)) {
		if worst[name] > tolerated {
			report = append(report, name, worst[name])
		}
	}
	var evidence error
	if len(report) > 0 {
		evidence = fmt.Errorf("these took so many times their estimate: %v", report)
	}
	knownbug.Sometimes(t, "work-is-underestimated", evidence)
}
