package plan

import (
	"slices"
	"strings"

	"tidewater/internal/sql/exec"
	"tidewater/internal/sql/types"
)

// impliedFacts returns what follows from a condition that does not itself compare a column. A key can
// use these to read less, and the condition is still tested.
func impliedFacts(e *expr) (facts []fact) {
	switch {
	case e.volatile:
	case e.kind == column:
		return []fact{{subject: e, op: "=", value: constantExpr(types.NewBool(true), types.Bool), source: e}}
	case e.kind == computed && e.op == "not":
		return []fact{{subject: e.args[0], op: "=", value: constantExpr(types.NewBool(false), types.Bool), source: e}}
	case e.kind == computed && e.op == "is null":
		return []fact{{subject: e.args[0], op: e.op, value: constantExpr(types.Null, e.args[0].typ), source: e}}
	case e.kind == computed && e.op == "~~" && e.args[0].typ.Kind() == types.KindText && mayHavePrefix(e.args[1]):
		return []fact{
			bound(e, e.args[0], ">=", e.args[1], func(pattern types.Value) types.Value { return types.NewText(likePrefix(pattern)) }),
			// No text has the byte 0xff.
			bound(e, e.args[0], "<", e.args[1], func(pattern types.Value) types.Value { return types.NewText(likePrefix(pattern) + "\xff") }),
		}
	case e.kind == comparison:
		for _, f := range factsOf(e) {
			facts = append(facts, calendarBounds(f)...)
		}
	}
	return facts
}

func bound(source, subject *expr, op string, from *expr, derive func(types.Value) types.Value) fact {
	return fact{subject: subject, op: op, source: source, value: compose("bound "+op, subject.typ, func(f *exec.Frame) types.Value {
		if v := from.eval(f); !v.IsNull() {
			return derive(v)
		}
		return types.Null
	}, from)}
}

func likePrefix(pattern types.Value) string {
	return pattern.Text()[:strings.IndexAny(pattern.Text()+"%", `%_\`)]
}

// mayHavePrefix is false for a pattern that is known to begin with a wildcard.
func mayHavePrefix(pattern *expr) bool {
	for pattern.kind == computed && pattern.op == "||" {
		pattern = pattern.args[0]
	}
	pattern.needValue()
	return pattern.kind != constant || likePrefix(pattern.value) != ""
}

// calendarBounds handles a date or a timestamp that is cast to be compared, as in day > now(). No zone
// is a whole day from UTC, so a day's margin holds in all of them.
func calendarBounds(f fact) (facts []fact) {
	if f.subject.kind != computed || f.subject.op != "cast" || f.subject.typ.Kind() != types.KindTimestamp || f.subject.typ.Mod != 0 {
		return nil
	}
	subject := f.subject.args[0]
	if f.subject.typ.Is(types.Time) || subject.typ.Is(types.Time) {
		return nil
	}
	if subject.typ != types.Date && subject.typ.Kind() != types.KindTimestamp {
		return nil
	}
	for _, side := range []struct {
		op     string
		margin int64
	}{{">=", -types.Day}, {"<=", types.Day}} {
		if f.op != "=" && f.op[0] != side.op[0] {
			continue
		}
		facts = append(facts, bound(f.source, subject, side.op, f.value, func(v types.Value) types.Value {
			if !v.Finite() {
				return v // the keys of infinite dates and timestamps are the same
			}
			if days, _ := types.SplitDays(v.Int() + side.margin); subject.typ == types.Date {
				return types.NewDate(days)
			}
			return types.NewTimestamp(v.Int() + side.margin)
		}))
	}
	return facts
}

// spreadValues tells the tables of an inner join what a = b AND b = 5 says of a.
func (j *joinSet) spreadValues() {
	var known, links []fact
	for _, c := range j.where {
		for _, f := range factsOf(c) {
			switch {
			case f.op != "=" || f.subject.kind != column:
			case len(f.value.refs) == 0 && f.value.effectless(): // An outer row's value would go stale in a hash.
				known = append(known, f)
			case f.value.kind == column:
				links = append(links, f)
			}
		}
	}
	valued, written := map[int]bool{}, len(known)
	for _, f := range known {
		valued[f.subject.slot] = true
	}
	for i := 0; i < len(known); i++ {
		for _, link := range links {
			if link.value.slot == known[i].subject.slot && !valued[link.subject.slot] {
				valued[link.subject.slot] = true
				known = append(known, fact{subject: link.subject, op: "=", value: known[i].value, source: &expr{}})
			}
		}
	}
	for _, it := range j.items {
		if !it.optional {
			it.inherited = slices.DeleteFunc(slices.Clone(known[written:]), func(f fact) bool { return !it.slots.has(f.subject.slot) })
		}
	}
}
