package main

import (
	"fmt"
	"maps"
	"sort"
	"strings"
)

// A tillKey is a row's. With the owner -1 it is a tag's, whose row has the key that it leads to as v and b. The table -1 has the function's number.
type tillKey struct{ t, o, s int64 }

type tillRow struct {
	has     bool
	v, b, u int64
}

type tillVersion struct {
	at int // the number of commits that it takes
	tillRow
}

// A tillModel has every version of every row.
type tillModel map[tillKey][]tillVersion

// A tillTx runs on the model after some commits.
type tillTx struct {
	model   tillModel
	at      int
	until   int // the first later place at which anything that it read differs
	own     map[tillKey]tillRow
	changes []string
	saw     []int64
	code    string
}

func (m tillModel) begin(at int) *tillTx {
	return &tillTx{model: m, at: at, until: 1 << 60, own: map[tillKey]tillRow{}}
}

func (x *tillTx) get(k tillKey) (r tillRow) {
	if r, ok := x.own[k]; ok {
		return r
	}
	all := x.model[k]
	i := sort.Search(len(all), func(i int) bool { return all[i].at > x.at })
	if i < len(all) {
		x.until = min(x.until, all[i].at)
	}
	if i > 0 {
		r = all[i-1].tillRow
	}
	return r
}

func (x *tillTx) commit(at int) {
	for k, r := range x.own {
		x.model[k] = append(x.model[k], tillVersion{at, r})
	}
}

func rowText(k tillKey, r tillRow) string {
	return fmt.Sprintf("%d,%d,%d,%d,%s", k.o, k.s, r.v, r.b, map[bool]string{true: itoa(r.u)}[r.u != 0])
}

// change turns the row at one key into that at another. It returns a SQLSTATE, and then has changed nothing.
func (x *tillTx) change(from tillKey, old tillRow, to tillKey, now tillRow) string {
	switch {
	case now.has && now.b < 0:
		return "23514"
	case now.has && (from != to || !old.has) && x.get(to).has, now.u != 0 && now.u != old.u && x.get(tillKey{to.t, -1, now.u}).has:
		return "23505"
	}
	if x.own[from] = (tillRow{}); old.u != 0 {
		x.own[tillKey{from.t, -1, old.u}] = tillRow{}
	}
	if x.own[to] = now; now.u != 0 {
		x.own[tillKey{to.t, -1, now.u}] = tillRow{has: true, v: to.o, b: to.s}
	}
	before := fmt.Sprintf(" %d,%d,,,", from.o, from.s)
	if from.t == 1 {
		before = " " + rowText(from, old)
	}
	switch table := fmt.Sprint(" till", from.t); {
	case from.t == 2:
	case !old.has:
		x.changes = append(x.changes, "I"+table+" "+rowText(to, now))
	case !now.has:
		x.changes = append(x.changes, "D"+table+before)
	case from == to && from.t == 0:
		x.changes = append(x.changes, "U"+table+" "+rowText(to, now))
	default:
		x.changes = append(x.changes, "U"+table+before+" "+rowText(to, now))
	}
	return ""
}

// verb returns its value or -1, and any SQLSTATE.
func (x *tillTx) verb(v Verb, a [4]int64) (int64, string) {
	k, amount, y := tillKey{v.T, a[0], a[1]}, a[2], a[3]
	switch v.F {
	case "bytag", "untag", "paid":
		entry := x.get(tillKey{v.T, -1, y})
		if !entry.has {
			return -1, ""
		}
		k.o, k.s = entry.v, entry.b
	case "sum", "top":
		said := int64(-1)
		for k.s = 0; k.s < tillSlots; k.s++ {
			if r := x.get(k); r.has && v.F == "sum" {
				said = max(said, 0) + r.v + r.b
			} else if r.has {
				said = r.v
			}
		}
		return said, ""
	case "ver":
		return x.get(tillKey{t: -1}).v + x.get(k).b, ""
	}
	old := x.get(k)
	now, to := old, k
	switch inserts := v.F == "put" || v.F == "ins" || v.F == "new"; {
	case inserts && (!old.has || v.F == "new"):
		return y, x.change(k, tillRow{}, k, tillRow{has: true, v: y, b: 60})
	case !old.has, v.F == "ins", v.F == "guard" && old.b < amount:
		return -1, ""
	}
	switch v.F {
	case "get", "lock", "bytag":
		return old.v, ""
	case "risk":
		if old.v%16 == 0 {
			return 0, "22012"
		}
		return 1000 / (old.v % 16), ""
	case "getb":
		return old.b, ""
	case "del":
		return old.v, x.change(k, old, k, tillRow{})
	case "debit", "guard", "paid":
		now.b -= map[bool]int64{false: amount, true: -7}[v.F == "paid"]
		return now.b, x.change(k, old, k, now)
	case "mix":
		now.v = (old.v*31 + amount + 100) % tillPrime
	case "bump", "put":
		now.v += y
	case "move":
		to.s = y % tillSlots
	case "tag":
		now.u = y
	case "untag":
		now.u = 0
	}
	return now.v, x.change(k, old, to, now)
}

func (x *tillTx) fill(table, n int64) {
	for g := range int64(2 * tillOwners) {
		k := tillKey{table, g / 2, g % 2}
		x.change(k, tillRow{}, k, tillRow{has: true, v: g + n, b: 100})
	}
}

func (x *tillTx) eachRow(table, from int64, visit func(tillKey, tillRow)) {
	for o := from; o < tillOwners; o++ {
		for s := range int64(tillSlots) {
			if r := x.get(tillKey{table, o, s}); r.has {
				visit(tillKey{table, o, s}, r)
			}
		}
	}
}

// run plays a sale, and says whether it commits a write.
func (x *tillTx) run(shapes []Shape, s *Sale) (writes bool) {
	switch table, n := s.Args[0][0], s.Args[0][1]; s.Chore {
	case "":
		sh := shapes[s.Shape]
		for i, v := range sh.Verbs {
			own, changes := x.own, len(x.changes)
			if v.Undone {
				x.own = maps.Clone(own)
			}
			said, code := x.verb(v, s.Args[i])
			if v.Undone {
				x.own, x.changes = own, x.changes[:changes]
			}
			if code != "" && !v.Caught {
				x.code = code
				return false
			} else if code != "" {
				said = -2
			}
			if v.answers() {
				x.saw = append(x.saw, said)
			}
			if i == 0 && sh.Declines && said%2 == 1 {
				return false
			}
		}
		if !sh.Writes {
			return false
		}
	case "sweep", "twice":
		add := func(k tillKey, r tillRow) { x.change(k, r, k, tillRow{true, r.v + n, r.b, r.u}) }
		if x.eachRow(table, hotOwners, add); s.Chore == "twice" {
			x.eachRow(table, hotOwners, func(k tillKey, r tillRow) {
				if k.s == 3 {
					x.change(k, r, k, tillRow{})
				}
			})
			x.eachRow(table, hotOwners, add)
		}
	case "refill":
		x.eachRow(table, 0, func(k tillKey, r tillRow) { x.change(k, r, k, tillRow{}) })
		if x.changes = nil; table != 2 {
			x.changes = []string{fmt.Sprint("T till", table)}
		}
		x.fill(table, n)
	case "define":
		x.own[tillKey{t: -1}] = tillRow{has: true, v: n}
	}
	x.changes = append(x.changes, fmt.Sprint("I slips ", s.ID))
	return true
}

// nameError says that the sale was refused for its name.
func (s *Sale) nameError() bool {
	return s.Code == "23505" && strings.Contains(s.Msg, "transaction named")
}

// declined says that the sale got a verdict on the data, as an error.
func (s *Sale) declined() bool {
	return (s.Code == "23505" || s.Code == "23514" || s.Code == "22012") && !s.nameError()
}
