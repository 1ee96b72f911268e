package workload

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// A model is Ferrolink's database in memory, with a client that keeps a ledger of it. A test can
// make it misbehave in ways that no real one does on demand.
type model struct {
	data     Dataset
	cards    []cardRow
	accounts []accountRow
	entries  []entry

	record *Record
	books  *bookkeeper
	now    time.Duration
	seq    uint32
}

// newModel returns a database after one run of peak, and the second run's first requests.
func newModel() *model {
	m := &model{data: datasetFor(Peak, 4000)}
	for id := range m.data.Cards {
		m.cards = append(m.cards, cardRow{id: id + 1, balance: openingBalance(id + 1)})
	}
	for id := range m.data.accounts() {
		m.accounts = append(m.accounts, accountRow{id: id + 1})
	}
	m.run(1)
	m.run(2)
	return m
}

func (m *model) run(tag uint32) {
	plan := Plan{Workload: Peak, Rate: 10_000, Duration: time.Second, Seed: uint64(tag), Parts: 1, Sample: 1}
	m.record = &Record{Plan: plan, Dataset: m.data, Tag: tag, Start: time.Unix(int64(tag)*100, 0), Openings: map[int]opening{}}
	m.books = newBookkeeper(&plan, m.data, tag, 1)
	for _, c := range m.cards {
		o := m.record.Openings[m.books.spans.of(c.id)]
		o.Gains.add(perCard(c.id, c.balance-openingBalance(c.id)))
		o.Inspections.add(perCard(c.id, c.inspections))
		m.record.Openings[m.books.spans.of(c.id)] = o
	}
	s := newSchedule(plan, m.data, 0)
	for r := s.next(); r.due < plan.Duration; r = s.next() {
		// Every request runs for 100 ms, so those of the fleet cards overlap.
		r.sent = r.due
		m.books.add(&r, m.execute(r), true, r.due+100*time.Millisecond)
	}
	m.now, m.seq = 2*plan.Duration, s.seq
}

// execute does what schema.sql's functions do.
func (m *model) execute(r request) int64 {
	card := &m.cards[r.card-1]
	e := m.books.entryOf(&r, 0)
	switch r.op {
	case opRead:
		return card.balance
	case opInspect:
		if card.inspections++; card.balance < fullPrice(int64(r.other)) {
			return 0
		}
		return 1
	case opTap:
		if e.Amount = -fullPrice(int64(r.other)); card.rides%10 == 9 {
			e.Amount /= 2
		}
	}
	if card.balance+e.Amount < 0 {
		return declined
	}
	return m.commit(e)
}

func (m *model) commit(e entry) int64 {
	card := &m.cards[e.Card-1]
	card.balance += e.Amount
	if e.Op == opTap {
		card.rides++
	}
	if e.Op == opTransfer {
		m.cards[e.Counterparty-1].balance -= e.Amount
	} else if e.Counterparty != 0 {
		m.accounts[e.Counterparty-1].balance -= e.Amount
	}
	e.BalanceAfter = card.balance
	m.entries = append(m.entries, e)
	return card.balance
}

// next returns a request that is sent after all the earlier ones were answered.
func (m *model) next(o op, card, other uint32, amount uint16) request {
	m.seq++
	m.now += time.Second
	return request{op: o, seq: m.seq, card: card, other: other, amount: amount, sent: m.now}
}

func (m *model) tell(r request, answer int64) { m.books.add(&r, answer, true, m.now+time.Millisecond) }

func (m *model) send(r request) { m.tell(r, m.execute(r)) }

func (m *model) leaveInDoubt(r request) {
	r.doubts = 1
	m.books.add(&r, 0, false, m.now)
}

// audit returns the findings, by way of a record file.
func (m *model) audit(t *testing.T, recorded bool) []string {
	want := &expectation{data: m.data, spans: m.data.spans()}
	if recorded {
		path := filepath.Join(t.TempDir(), "record")
		m.record.Ledger = m.books.ledger
		if err := m.record.Save(path); err != nil {
			t.Fatal(err)
		}
		records, err := LoadRecords(path)
		if err != nil {
			t.Fatal(err)
		}
		if want, err = expectRecords(records); err != nil {
			t.Fatal(err)
		}
	}
	a := newSiteAudit("east", want)
	a.addAccounts(m.accounts)
	for span := range a.spans.count() {
		a.addSpan(span,
			slices.DeleteFunc(slices.Clone(m.cards), func(c cardRow) bool { return a.spans.of(c.id) != span }),
			slices.DeleteFunc(slices.Clone(m.entries), func(e entry) bool { return a.spans.of(e.Card) != span }))
	}
	a.finish()
	return a.list()
}

const (
	testCard     = 3000
	testGate     = 11 // its price is 340
	testClearing = 3001
)

func (m *model) topUp() request { return m.next(opTopUp, testCard, testClearing, 5000) }

func (m *model) tap() request { return m.next(opTap, testCard, testGate, 0) }

func (m *model) inspect() request { return m.next(opInspect, testCard, testGate, 0) }

// rideUntilTenth leaves the test card with plenty of money, and its next ride at half price.
func (m *model) rideUntilTenth() {
	for m.send(m.topUp()); m.cards[testCard-1].rides%10 != 9; {
		m.send(m.tap())
	}
}

func (m *model) charge(r request, price int64) {
	e := m.books.entryOf(&r, 0)
	e.Amount = -price
	m.tell(r, m.commit(e))
}

func TestAuditAllows(t *testing.T) {
	for name, happen := range map[string]func(*model){
		"two runs on one load":    func(*model) {},
		"a storm's new money":     func(m *model) { m.send(m.next(opTopUp, 1, 0, 700)) },
		"a doubt that was lost":   func(m *model) { m.leaveInDoubt(m.topUp()) },
		"a doubt that committed":  func(m *model) { r := m.topUp(); m.execute(r); m.leaveInDoubt(r) },
		"an inspection, in doubt": func(m *model) { r := m.inspect(); m.execute(r); r.doubts = 1; m.send(r) },
		"a decline after a doubt": func(m *model) {
			r := m.next(opTransfer, testCard, 1, 60_000)
			r.doubts = 1
			m.send(r)
			for range 12 {
				m.send(m.topUp())
			}
			m.execute(r) // the first try arrives late
		},
	} {
		t.Run(name, func(t *testing.T) {
			m := newModel()
			happen(m)
			if findings := append(m.audit(t, true), m.audit(t, false)...); len(findings) > 0 {
				t.Errorf("found %q", findings)
			}
		})
	}
}

func TestAuditFinds(t *testing.T) {
	for _, c := range []struct {
		name, clause string
		needsRecord  bool
		tamper       func(*model)
	}{
		{"money from nowhere", clauseMoney, false, func(m *model) { m.cards[7].balance++ }},
		{"money on the wrong card", clauseBalances, false, func(m *model) { m.cards[7].balance++; m.cards[8].balance-- }},
		{"money in the wrong account", clauseBalances, false, func(m *model) { m.accounts[7].balance++; m.accounts[8].balance-- }},
		{"a lost card", clauseBalances, false, func(m *model) { m.cards = m.cards[:len(m.cards)-1] }},
		{"a lost account", clauseBalances, false, func(m *model) { m.accounts = m.accounts[:len(m.accounts)-1] }},
		{"a lost entry", clauseBalances, false, func(m *model) { m.entries = m.entries[1:] }},
		{"an entry of no known kind", clauseEntries, false, func(m *model) { m.entries[0].Op = opOfKind([]byte("gift")) }},
		{"a ride too many", clauseRides, false, func(m *model) { m.cards[7].rides++ }},
		{"a wrong price", clausePrices, false, func(m *model) { m.send(m.topUp()); m.charge(m.tap(), 339) }},
		{"a tenth ride at full price", clausePrices, false, func(m *model) { m.rideUntilTenth(); m.charge(m.tap(), 340) }},
		{"the wrong ride at half price", clauseAnswers, true, func(m *model) {
			m.rideUntilTenth()
			m.charge(m.tap(), 340)
			m.charge(m.tap(), 170)
		}},
		{"an acknowledged commit that is gone", clauseEntries, true, func(m *model) { m.tell(m.topUp(), 5000) }},
		{"a failed request that committed", clauseEntries, true, func(m *model) { m.execute(m.topUp()) }},
		{"a declined request that committed", clauseEntries, true, func(m *model) { r := m.topUp(); m.execute(r); m.tell(r, declined) }},
		{"a commit that nobody asked for", clauseEntries, true, func(m *model) {
			m.commit(entry{Card: testCard, Request: 1, Op: opTopUp, Amount: 5, Counterparty: testClearing})
		}},
		{"a doubt that committed on other terms", clauseEntries, true, func(m *model) {
			r := m.topUp()
			m.leaveInDoubt(r)
			r.amount++
			m.execute(r)
		}},
		{"a wrong balance told", clauseEntries, true, func(m *model) { r := m.topUp(); m.tell(r, m.execute(r)+1) }},
		{"a stale read", clauseAnswers, true, func(m *model) {
			before := m.cards[testCard-1].balance
			m.send(m.topUp())
			m.tell(m.next(opRead, testCard, 0, 0), before)
		}},
		{"a read of the future", clauseAnswers, true, func(m *model) {
			m.tell(m.next(opRead, testCard, 0, 0), m.cards[testCard-1].balance+5000)
			m.send(m.topUp())
		}},
		{"a read of a busy card that is off by one", clauseAnswers, true, func(m *model) {
			first := m.topUp()
			for range 2 * exactOverlaps {
				r := m.topUp()
				r.sent = first.sent
				m.books.add(&r, m.execute(r), true, time.Hour)
			}
			m.tell(m.next(opRead, testCard, 0, 0), m.cards[testCard-1].balance-1)
		}},
		{"a stale decline of a fare", clauseAnswers, true, func(m *model) { m.send(m.topUp()); m.tell(m.tap(), declined) }},
		{"a stale decline of a transfer", clauseAnswers, true, func(m *model) {
			m.send(m.topUp())
			m.tell(m.next(opTransfer, testCard, 1, 500), declined)
		}},
		{"a stale inspection", clauseAnswers, true, func(m *model) { m.send(m.topUp()); r := m.inspect(); m.execute(r); m.tell(r, 0) }},
		{"commits against the order of time", clauseAnswers, true, func(m *model) {
			first, second := m.topUp(), m.topUp()
			m.send(second)
			m.books.add(&first, m.execute(first), true, first.sent)
		}},
		{"an inspection that counted twice", clauseInspections, true, func(m *model) { r := m.inspect(); m.execute(r); m.send(r) }},
		{"an inspection that did not count", clauseInspections, true, func(m *model) { m.tell(m.next(opInspect, 1, testGate, 0), 1) }},
		{"an inspection on the wrong card", clauseInspections, true, func(m *model) {
			m.send(m.inspect())
			m.cards[testCard-1].inspections--
			m.cards[testCard].inspections++
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			m := newModel()
			c.tamper(m)
			for _, recorded := range []bool{true, c.needsRecord} {
				if findings := m.audit(t, recorded); !hasClause(findings, c.clause) {
					t.Errorf("with a record: %v; want a finding on %s, got %q", recorded, c.clause, findings)
				}
			}
		})
	}
}

func hasClause(findings []string, clause string) bool {
	return slices.ContainsFunc(findings, func(f string) bool { return strings.Contains(f, ": "+clause+": ") })
}

func TestClocksOfTwoGeneratorsAreNotTrusted(t *testing.T) {
	stale := func(slack int64) bool {
		h := history{slack: slack, opening: state{balance: 100}}
		h.changes = []change{{interval: interval{0, 70}, amount: 500, after: 600, told: true}}
		var f findings
		h.check([]observation{{interval{220, 290}, balanceIs, 100}}, &f)
		return len(f.list()) > 0
	}
	if !stale(0) || stale(2*clockError.Milliseconds()) {
		t.Error("an old balance read 150 ms after a top-up is stale by one clock, but not by two")
	}
}

func TestHotRowCheck(t *testing.T) {
	for _, c := range []struct {
		name string
		// told holds the draws that each of two processes was told.
		told         [2][]int64
		doubts, rows int64
		passes       bool
	}{
		{"each draw once", [2][]int64{{11, 13}, {12}}, 0, 13, true},
		{"a draw in doubt", [2][]int64{{11, 13}, {}}, 1, 13, true},
		{"a draw that nobody made", [2][]int64{{11, 13}, {}}, 0, 13, false},
		{"a lost update in one process", [2][]int64{{11, 11}, {12}}, 0, 12, false},
		{"a lost update across processes", [2][]int64{{11}, {11, 12}}, 0, 12, false},
		{"a lost commit", [2][]int64{{11, 13}, {}}, 1, 12, false},
		{"a draw from before the run", [2][]int64{{10}, {11}}, 0, 11, false},
	} {
		var records []*Record
		for _, told := range c.told {
			k := tank{Draws: Draws{Before: 10}}
			for _, draw := range told {
				k.Wrong += k.note(draw*tankSize+levelAfter(draw), 0)
			}
			records = append(records, &Record{Draws: k.Draws})
		}
		records[0].Draws.Doubts = c.doubts
		var f findings
		if checkTank(c.rows, levelAfter(c.rows), records, &f); c.passes != (len(f.list()) == 0) {
			t.Errorf("%s: found %q", c.name, f.list())
		}
	}
}
