package monitor

import (
	"fmt"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

func TestNormalize(t *testing.T) {
	for written, want := range map[string]string{
		"SELECT 1, 'a''b', E'\\'', $x$secret$x$":                       "SELECT $1, $2, $3, $4",
		"UPDATE t /* secret */ SET v = v+1\n\tWHERE k = $2":            "UPDATE t SET v = v+$3 WHERE k = $2",
		"ALTER ROLE ann PASSWORD 'secret' -- secret":                   "ALTER ROLE ann PASSWORD $1",
		"SELECT -1.5e-3, .5, a-1, (a) - 1, a=-1 ORDER BY 1, 2 LIMIT 3": "SELECT $1, $2, a-$3, (a) - $4, a=$5 ORDER BY 1, 2 LIMIT $6",
		`SELECT "a 1".t1 FROM "a 1"`:                                   `SELECT "a 1".t1 FROM "a 1"`,
	} {
		if _, got := normalize(written, false); got != want {
			t.Errorf("%s became %s, want %s", written, got, want)
		}
	}
	if _, got := normalize("SELECT $1 WHERE 1 = -$2", true); got != "SELECT $1 WHERE $2 = $3" {
		t.Errorf("a template became %s", got)
	}
	id := func(statement string) int64 {
		id, _ := normalize(statement, false)
		return id
	}
	if id("select v from t where k = 7") != id("SELECT v\nFROM t WHERE k=$1") || id("SELECT a b") == id("SELECT ab") || id(`SELECT "A"`) == id(`SELECT "a"`) {
		t.Error("ids do not follow the meaning")
	}
}

func TestQuantiles(t *testing.T) {
	var h histogram
	for ms := 1; ms <= 1000; ms++ {
		h[slotOf(time.Duration(ms)*time.Millisecond)]++
	}
	for _, q := range []float64{0.07, 0.5, 0.99} {
		if got := h.quantile(q).Seconds(); got < q*0.94 || got > q*1.06 {
			t.Errorf("quantile %v is %v s", q, got)
		}
	}
	for slot := range histogramSlots {
		if slotOf(slotStart(slot)) != slot {
			t.Errorf("slot %d starts at %v, which is in slot %d", slot, slotStart(slot), slotOf(slotStart(slot)))
		}
	}
}

func connect(m *Monitor, client Client) *Connection {
	c := new(Connection)
	m.Connect(c, client, nil)
	return c
}

func request(c *Connection, statement string) {
	c.Begin(Call{Form: new(Form), Text: statement, Written: statement, Waits: true})
	c.Answer(1)
	c.Ready(Idle)
}

func TestAFloodEvictsOnlyItsOwnRareStatements(t *testing.T) {
	m := New(Options{})
	quiet, flood := connect(m, Client{ID: 1, User: "quiet"}), connect(m, Client{ID: 2, User: "flood"})
	request(quiet, "SELECT rare")
	for i := range 5 * MaxStatements {
		request(flood, fmt.Sprintf("SELECT c%d", i))
		request(flood, "SELECT hot")
	}
	all, _ := m.Statements(t.Context())
	calls := map[string]int64{}
	for _, s := range all.List {
		calls[s.Text] = s.Calls
	}
	if len(all.List) > MaxStatements || calls["SELECT rare"] != 1 || calls["SELECT hot"] != 5*MaxStatements {
		t.Errorf("%d statements, with %d rare calls and %d hot ones", len(all.List), calls["SELECT rare"], calls["SELECT hot"])
	}
}

func TestAnAnswerSurvivesTheWire(t *testing.T) {
	m := New(Options{})
	for id := range uint32(100) {
		c := connect(m, Client{ID: id + 1, User: "ann", Address: netip.MustParseAddrPort("10.0.0.1:5")})
		request(c, fmt.Sprintf("SELECT %d, '%s'", id%3, strings.Repeat("x", 2*maxText)))
	}
	sent, got := m.answer(&question{topic: listStatements}), new(answer)
	sent.connections, sent.sizes = m.describeConnections(0), []Size{{1, 2}}
	encoded := wire.Append(nil, sent)
	if wire.Decode(encoded, got) != nil || !reflect.DeepEqual(sent, got) {
		t.Errorf("sent %+v\ngot %+v", sent, got)
	}
	if len(encoded) > 10*maxText {
		t.Errorf("three texts and 100 connections take %d bytes", len(encoded))
	}
}

func TestTiming(t *testing.T) {
	if livenessPeriod*10 > answerTimeout || longestRest/2 >= answerTimeout {
		t.Error("a node's rest must not pass for silence, nor its absence take long to notice")
	}
}

func BenchmarkCall(b *testing.B) {
	c, form := connect(New(Options{}), Client{ID: 1, User: "ann"}), new(Form)
	for b.Loop() {
		c.Begin(Call{Form: form, Text: "SELECT tap($1, $2, $3)", Waits: true})
		c.Await(CommitWait)
		c.Executed(c.Execute(c.Latest()))
		c.Await(NoWait)
		c.Rerun(1)
		c.Answer(1)
		c.Ready(Idle)
	}
}
