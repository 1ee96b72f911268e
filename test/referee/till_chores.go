package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// doChores makes large commits and schema changes beside the calls.
func (r *run) doChores(rng *rand.Rand) {
	for r.think(rng, r.Chores) {
		s := r.session(pick(rng, r.Nodes...))
		s.chore(pick(rng, "sweep", "twice", "twice", "refill", "define", "define", "define", "alter", "alter"), rng.Int64N(tillTables), 1+rng.Int64N(1000))
		s.hangUp()
	}
}

func (s *session) chore(kind string, table, n int64) bool {
	sale := &Sale{ID: s.serial.Add(1), Shape: -1, Chore: kind, Args: [][4]int64{{table, n}}, Status: failed}
	var sql []string
	switch kind {
	case "sweep":
		sql = []string{fmt.Sprintf("UPDATE @till%d SET v = v + %d WHERE o >= %d", table, n, hotOwners)}
	case "twice":
		sweep := fmt.Sprintf("UPDATE @till%d SET v = v + %d WHERE o >= %d", table, n, hotOwners)
		sql = []string{sweep, fmt.Sprintf("DELETE FROM @till%d WHERE o >= %d AND s = 3", table, hotOwners), sweep}
	case "refill":
		sql = []string{fmt.Sprintf("TRUNCATE @till%d", table), fillSQL(table, n)}
	case "define":
		sql = []string{defineSQL(n)}
	case "alter":
		sql = [][]string{{"ALTER TABLE @till2 DROP COLUMN IF EXISTS extra", "ALTER TABLE @till2 ADD COLUMN extra int DEFAULT 7"},
			{"REINDEX TABLE @till2"}, {"DROP INDEX IF EXISTS @till_v", "CREATE INDEX @till_v ON @till2 (v)"}, {"ALTER TABLE @till2 ALTER v TYPE bigint USING v + 0"}}[n%4]
	case "end":
		sale.ID = tillEnd * sale.ID
	}
	var stmts []stmt
	for _, q := range append(sql, fmt.Sprintf("INSERT INTO @slips VALUES (%d)", sale.ID)) {
		stmts = append(stmts, query(q))
	}
	if s.call(&sale.Call, func() error { sale.Submit = s.now(); return s.simple(&sale.Call, stmts...) }) {
		sale.Status = acked
	} else if sale.Submit > 0 && (sale.Code == broken || sale.Code == "40003") {
		sale.Status = unknown
	}
	s.record(event{Sale: sale})
	return sale.Status == acked
}

// closeTill settles the names, ends the streams, and counts the tables at every site.
func (r *run) closeTill() {
	done := make(chan struct{})
	for i := range 24 {
		go func() {
			s := r.session(r.sites()[i%3])
			s.role = []string{"office", "clerk"}[i%2]
			defer func() { s.hangUp(); done <- struct{}{} }()
			for j := i / 2; j < len(r.tillNames) && r.persist(func() bool { return s.inquire(r.tillNames[j]) }); j += 12 {
			}
		}()
	}
	for range 24 {
		<-done
	}
	r.persist(func() bool {
		s := r.session(r.Nodes[rand.N(len(r.Nodes))])
		defer s.hangUp()
		return s.chore("end", 0, 0)
	})
	for _, site := range r.sites() {
		s := r.session(site)
		r.persist(func() bool {
			n := new(Count)
			defer r.record(event{Count: n})
			stmts := []stmt{query("SELECT id FROM @slips").then(func(rows [][]string) {
				for _, row := range rows {
					n.Slips = append(n.Slips, atoi(row[0]))
				}
			})}
			for t := range tillTables {
				stmts = append(stmts, query(fmt.Sprint("SELECT o, s, v, b, u FROM @till", t)).then(func(rows [][]string) {
					var lines []string
					for _, row := range rows {
						lines = append(lines, strings.Join(row, ","))
					}
					n.Rows[t] = digest(lines)
				}))
			}
			return s.call(&n.Call, func() error { return s.simple(&n.Call, stmts...) })
		})
		s.hangUp()
	}
}

// readTape follows a slot to the last slip, at any nodes.
func (r *run) readTape(slot string, rng *rand.Rand, last <-chan struct{}) {
	d := &reader{run: r, slot: slot, publication: "till"}
	for progress := r.now(); !d.ended && r.abort.Err() == nil && r.now() < progress+2*r.Recover; r.sleep(200 * ms) {
		tape, st := &Tape{Slot: slot}, &Stream{}
		d.take = func(msgs [][]byte, relations map[uint32]string) {
			tape.Commits = append(tape.Commits, d.transcribe(msgs, relations))
		}
		s := r.session(pick(rng, r.Nodes...))
		s.replication = true
		s.call(&st.Call, func() error { return d.follow(s, st, time.Second+time.Duration(rng.Int64N(int64(20*time.Second)))) })
		s.hangUp()
		tape.Call = st.Call
		r.record(event{Tape: tape})
		select {
		case <-last:
			if len(tape.Commits) == 0 {
				continue
			}
		default:
			r.doze(pick(rng, 0, 0, 0, 8*time.Second))
		}
		progress = r.now()
	}
}

func (d *reader) transcribe(msgs [][]byte, relations map[uint32]string) TapeCommit {
	cm := TapeCommit{Passed: d.passed}
	var changes []string
	for _, m := range msgs {
		switch m[0] {
		case 'B':
			cm.TS = int64(binary.BigEndian.Uint64(m[1:]))
		case 'C':
			d.next = int64(binary.BigEndian.Uint64(m[10:]))
		case 'R':
			relations[binary.BigEndian.Uint32(m[1:])] = strings.TrimPrefix(strings.SplitN(string(m[5:]), "\x00", 3)[1], d.prefix)
		case 'T':
			for ids := m[6:]; len(ids) >= 4; ids = ids[4:] {
				changes = append(changes, "T "+relations[binary.BigEndian.Uint32(ids)])
			}
		case 'I', 'U', 'D':
			table, rows := relations[binary.BigEndian.Uint32(m[1:])], tuples(m[5:])
			if table == "slips" {
				rows[0], cm.Drawn = rows[0][:1], atoi(rows[0][1])
			}
			text := fmt.Sprintf("%c %s", m[0], table)
			for _, row := range rows {
				text += " " + strings.Join(row[:min(len(row), 5)], ",")
			}
			if changes = append(changes, text); table == "slips" {
				cm.Slips, d.ended = append(cm.Slips, atoi(rows[0][0])), d.ended || atoi(rows[0][0]) < 0
			}
		}
	}
	cm.Changes = changeText(changes)
	return cm
}
