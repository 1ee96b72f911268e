package builtin

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/sql/fail"
	"tidewater/internal/sql/types"
)

type stillEnv struct{}

func (stillEnv) TransactionTime() int64 { return 0 }
func (stillEnv) StatementTime() int64   { return 0 }
func (stillEnv) ClockTime() int64       { return 0 }
func (stillEnv) Zone() *time.Location   { return nil }
func (stillEnv) Random() uint64         { return 4 }

var awkwardValues = map[typ][]value{}

// awkward returns values of a type that are likely to take long.
func awkward(t typ) (values []value) {
	if values, known := awkwardValues[t]; known {
		return values
	}
	const n = 4000
	texts := []string{
		"1", "2000", "t", "2027-01-04", "1 day", "America/New_York", "1e9999", "1e-9999", strings.Repeat("7", n), "0." + strings.Repeat("7", n),
		"[" + strings.Repeat("1,", n) + "1]", "{" + strings.Repeat("1,", n) + "1}", "{1e9999,1e9999}", "[1e9999,1e9999]",
		"-90000", "16000", "{1e-9999," + strings.Repeat("1,", n/16) + "1}", "[1e-9999," + strings.Repeat("1,", n/16) + "1]",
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
	awkwardValues[t] = values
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

// instances returns an overload for each of some types that its pseudo-types can stand for.
func instances(name string, o *overload) (all []*Func) {
	for _, elem := range []typ{types.Numeric, types.Text, types.JSONB} {
		args := slices.Clone(o.Args)
		for i, declared := range args {
			if declared == anyArray || declared == anyCompatibleArray {
				args[i], _ = types.ArrayOf(elem)
			} else if isPseudo(declared) {
				args[i] = elem
			}
		}
		if f, err := o.instantiate(name, name, o.Args, args); err == nil && f.Meter == nil {
			all = append(all, f)
		}
		if !slices.ContainsFunc(o.Args, isPseudo) {
			break
		}
	}
	return all
}

// slowdown returns how many times as long as usual plain code takes, as under the race detector.
func slowdown() int {
	const usual = 8 * time.Microsecond
	values, least := make([]value, 4000), time.Hour
	for range 20 {
		began := time.Now()
		totalSize(values)
		least = min(least, time.Since(began))
	}
	return max(int(least/usual), 1)
}

// TestWorkEstimates finds the functions, operators and casts that take far longer than they are charged. All are
// within 16 times on an idle machine. A busy one cannot make a call so much slower in all of its tries.
func TestWorkEstimates(t *testing.T) {
	const least, tries = 256, 30
	tolerated, worst := 64*slowdown(), map[string]int{}
	measure := func(name string, work int, call func() (more int)) {
		if work > 1<<22 || worst[name] > tolerated {
			return
		}
		ratio := math.MaxInt
		for try := 0; try < tries && ratio > tolerated; try++ {
			began, more := time.Now(), 0
			_ = fail.Try(func() { more = call() })
			ratio = min(ratio, int(time.Since(began))/(max(work, 0)+more+least))
		}
		worst[name] = max(worst[name], ratio)
	}
	for _, c := range []catalog{functions, operators} {
		for name, overloads := range c {
			for _, o := range overloads {
				for _, f := range instances(name, o) {
					combinations(f.Args, nil, func(args []value) {
						work := 0
						if f.Work != nil && f.Aggregate == nil {
							work = f.Work(args)
						}
						measure(fmt.Sprint(name, f.Args), work, func() int { return callOnce(f, args) })
					})
				}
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
					measure(from.String()+"::"+to.String(), work, func() int { _, _ = c.Convert(stillEnv{}, v); return 0 })
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(worst)) {
		if worst[name] > tolerated {
			t.Errorf("%s took %d times its estimate", name, worst[name])
		}
	}
}

// callOnce makes a call, and returns the work that a statement counts for it beside the estimate.
func callOnce(f *Func, args []value) (work int) {
	switch {
	case f.Call != nil:
		v, _ := f.Call(stillEnv{}, args)
		return v.Size()
	case f.Rows != nil:
		rows, perRow := 0, TickWork
		if f.Revisits {
			perRow = f.Work(args)
		}
		_ = f.Rows(stillEnv{}, args, func(v value) error {
			if work, rows = work+perRow, rows+1; rows == 50 {
				return types.ErrTooLarge
			}
			return nil
		})
	case f.Aggregate != nil && len(args) > 0:
		// The awkward value comes first, and stays in the state.
		state, plain := f.Aggregate(), slices.Clone(args)
		if values := awkward(f.Args[0]); len(values) > 0 {
			plain[0] = values[0]
		}
		for _, row := range [][]value{args, plain, plain, plain, plain, plain, plain, plain} {
			if work += TickWork; f.Revisits {
				work += f.Work(args)
			} else if f.Work != nil {
				work += f.Work(row)
			}
			_ = state.Add(stillEnv{}, row)
		}
		v, _ := state.Result()
		work += v.Size()
	}
	return work
}
