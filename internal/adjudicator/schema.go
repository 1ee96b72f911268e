package adjudicator

import (
	"slices"
	"time"

	"tidewater/internal/keys"
)

// Every transaction relies on a few definitions, and they hardly ever change. So they are left as
// bare numbers, and become keys to hold and check only while the schema is changing. Each decider
// checks them for itself, since a schema change holds its keys at all of them [R9].

// expand makes keys of the transaction's definitions if they may have to be checked, and reports
// whether there were new ones. A client that has failed often has them reserved with its rows.
func (t *tenure) expand(x *txn) bool {
	calm := t.claims.altering == 0 && t.memory.untouched(keys.SchemaTable, x.checked)
	if x.expanded == len(x.relies) || calm && x.tries < lastChance {
		return false
	}
	for _, d := range x.relies[x.expanded:] {
		t.addItem(x, d.Key(), x.checked)
	}
	x.expanded = len(x.relies)
	return true
}

// schemaChanged reports whether something has changed that the transaction was planned for.
func (x *txn) schemaChanged() bool {
	for i := range x.items {
		if item := &x.items[i]; item.version > item.asOf && item.key.Table() == keys.SchemaTable {
			return true
		}
	}
	return false
}

// replans reports whether a rerun would have the newest schema, and not its gateway's. That is so if
// all that it reads is checked, the catalog included, as for a schema change.
func (x *txn) replans() bool {
	return x.program != nil && !slices.ContainsFunc(x.items, func(item item) bool { return item.unchecked })
}

// To run a schema change again takes about 60 ns for each byte of the catalog, while all others wait.
// So that a crowd of them has a quarter of the time at most, each is charged four times that, and the
// next waits while more than maxDebt is owed.
const (
	debtPerByte = 240 * time.Nanosecond
	maxDebt     = 2 * sweepEvery
)

type pacing struct {
	// paidAt is when the debt will be gone. Until lineUntil some are waiting, whom no newcomer may pass.
	paidAt, lineUntil time.Duration
}

// pace reports whether a schema change has been set to wait before its rerun. One that is under way goes on.
func (t *tenure) pace(x *txn) bool {
	p, now := &t.pacing, t.env.Now()
	owing := p.paidAt > now+maxDebt
	if x.extensions == 0 && (owing || !x.paced && now < p.lineUntil) {
		if owing {
			p.lineUntil = now + 2*sweepEvery
		}
		t.letGo(x)
		x.paced, x.restUntil = true, now
		return true
	}
	p.paidAt = max(p.paidAt, now)
	for i := range x.items {
		p.paidAt += time.Duration(len(x.items[i].value)) * debtPerByte
	}
	return false
}

// outdated reports whether a schema change has been overtaken by another. It then takes its turn here
// alone, since to ask all other owners first would double the time that each keeps the line.
func (t *tenure) outdated(x *txn) bool {
	if x.age != schemaAge || x.program != nil || x.tries >= urgentTries {
		return false
	}
	t.check(x)
	return x.schemaChanged()
}

// Rely implements Source.
func (s *source) Rely(d keys.Definition) {
	if !slices.Contains(s.x.relies, d) {
		s.x.relies = append(s.x.relies, d)
	}
}
