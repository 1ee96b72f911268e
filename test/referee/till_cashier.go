package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A cashier is a session that prepares its statements, and sends several requests at once if it likes.
type cashier struct {
	*session
	prepared        map[string]string
	preparedOn      *pgconn.PgConn
	unnamed, binary bool
	// rude ones now and then cancel a request, or hang up on it.
	rude bool
}

type binding struct {
	sql     string
	args    []int64
	answers bool
}

func (c *cashier) statements(s *Sale) (all []binding) {
	sh := c.Shapes[s.Shape]
	if sh.Form == "function" {
		b, marks := binding{args: []int64{s.ID}, answers: true}, []string{"$1"}
		for _, a := range s.Args {
			for _, n := range a {
				b.args, marks = append(b.args, n), append(marks, fmt.Sprint("$", len(marks)+1))
			}
		}
		b.sql = fmt.Sprintf("SELECT @sale%d(%s)", s.Shape, strings.Join(marks, ", "))
		return []binding{b}
	}
	for i, v := range sh.Verbs {
		b := binding{answers: v.answers()}
		b.sql = v.text("", func(k int) string {
			b.args = append(b.args, s.Args[i][k])
			return fmt.Sprintf("$%d::bigint", len(b.args))
		})
		if all = append(all, b); v.Undone {
			all = append(slices.Insert(all, len(all)-1, binding{sql: "SAVEPOINT s"}), binding{sql: "ROLLBACK TO s"})
		}
	}
	if sh.Writes {
		all = append(all, binding{sql: slipSQL(s.Shape, "$1"), args: []int64{s.ID}})
	}
	if sh.Form != "pipeline" {
		begin := "BEGIN"
		if !sh.Writes {
			begin += []string{"", " READ ONLY", " ISOLATION LEVEL REPEATABLE READ"}[s.Shape%3]
		}
		all = slices.Concat([]binding{{sql: begin}}, all, []binding{{sql: "COMMIT"}})
	}
	return all
}

func (c *cashier) prepare(call *Call, stmts []binding) error {
	if c.preparedOn != c.conn {
		c.prepared, c.preparedOn = map[string]string{}, c.conn
	}
	var fresh []string
	for _, b := range stmts {
		if c.prepared[b.sql] == "" && !c.unnamed && !slices.Contains(fresh, b.sql) {
			c.conn.Frontend().SendParse(&pgproto3.Parse{Name: fmt.Sprint("s", len(c.prepared)+len(fresh)), Query: c.expand(b.sql)})
			fresh = append(fresh, b.sql)
		}
	}
	if len(fresh) == 0 {
		return nil
	}
	c.conn.Frontend().SendSync(&pgproto3.Sync{})
	if err := c.await(call, c.now(), nil, nil); err != nil {
		c.hangUp()
		return err
	}
	for _, sql := range fresh {
		c.prepared[sql] = fmt.Sprint("s", len(c.prepared))
	}
	return nil
}

func (c *cashier) send(stmts []binding) {
	f := c.conn.Frontend()
	for _, b := range stmts {
		bind := &pgproto3.Bind{PreparedStatement: c.prepared[b.sql]}
		if c.unnamed {
			f.SendParse(&pgproto3.Parse{Query: c.expand(b.sql)})
		}
		for _, n := range b.args {
			if c.binary {
				bind.ParameterFormatCodes, bind.Parameters = []int16{1}, append(bind.Parameters, binary.BigEndian.AppendUint64(nil, uint64(n)))
			} else {
				bind.Parameters = append(bind.Parameters, []byte(itoa(n)))
			}
		}
		if f.SendBind(bind); c.binary {
			f.SendDescribe(&pgproto3.Describe{ObjectType: 'P'})
		}
		f.SendExecute(&pgproto3.Execute{})
	}
	f.SendSync(&pgproto3.Sync{})
}

// await reads the answer to one request, which has been due since a moment.
func (c *cashier) await(call *Call, since tick, stmts []binding, saw *[]int64) (failure error) {
	defer func() {
		if wait := c.now() - since; wait > call.Wait {
			call.WaitAt, call.Wait = since, wait
		}
	}()
	if err := c.conn.Frontend().Flush(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.abort, requestTimeout)
	defer cancel()
	for rows := 0; ; {
		msg, err := c.conn.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		switch m := msg.(type) {
		case *pgproto3.DataRow:
			if rows++; m.Values[0] == nil {
				*saw = append(*saw, -1)
			}
			for word := range strings.FieldsSeq(string(m.Values[0])) {
				*saw = append(*saw, atoi(word))
			}
		case *pgproto3.CommandComplete:
			if len(stmts) == 0 {
				return &pgconn.PgError{Code: "protocol", Message: "a result too many"}
			}
			if stmts[0].answers && rows == 0 {
				*saw = append(*saw, -1)
			}
			stmts, rows = stmts[1:], 0
		case *pgproto3.ErrorResponse:
			failure = pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			if failure == nil && len(stmts) > 0 {
				return &pgconn.PgError{Code: "protocol", Message: "too few results"}
			}
			return failure
		}
	}
}

func (c *cashier) draw(rng *rand.Rand, shape int) *Sale {
	s := &Sale{ID: c.serial.Add(1), Shape: shape, Role: c.role, Replay: c.onDial == replayOn}
	for i := range c.Shapes[shape].Verbs {
		a := [4]int64{pick(rng, rng.Int64N(3), rng.Int64N(hotOwners), rng.Int64N(hotOwners), rng.Int64N(200), rng.Int64N(tillOwners)),
			rng.Int64N(tillSlots), rng.Int64N(110) - 50, 1 + rng.Int64N(tillTags)}
		if i > 0 && rng.IntN(10) < map[bool]int{false: 2, true: 7}[shape >= 32] {
			a[0], a[1] = s.Args[i-1][0], s.Args[i-1][1]
			a[3] = pick(rng, a[3], s.Args[i-1][3])
		}
		s.Args = append(s.Args, a)
	}
	return s
}

// sell sends some sales at once, each with its own Sync, and records them. One that is named or interactive comes alone.
func (c *cashier) sell(sales ...*Sale) {
	var stmts [][]binding
	for _, s := range sales {
		stmts = append(stmts, c.statements(s))
	}
	for i, s := range sales {
		if i > 0 && c.conn == nil { // it was sent, and is never answered
			s.Call = sales[i-1].Call
		} else {
			c.call(&s.Call, func() error {
				if i > 0 {
					return c.await(&s.Call, c.now(), stmts[i], &s.Saw)
				}
				return c.begin(sales, stmts)
			})
		}
		if i > 0 {
			s.Start, s.After = sales[0].Start, sales[i-1].ID
		}
		switch s.Status = failed; {
		case s.Code == "":
			s.Status = acked
		case s.Submit > 0 && (s.Code == broken || s.Code == "40003"):
			s.Status = unknown
		}
		if s.Submit == 0 && i > 0 {
			s.Call, s.Status = sales[0].Call, failed
		}
		if i == 0 && s.Submit == 0 && len(sales) > 1 {
			c.hangUp() // the others were not sent
		}
	}
	last := sales[len(sales)-1]
	if c.conn != nil && c.conn.TxStatus() != 'I' && c.simple(new(Call), query("ROLLBACK")) != nil {
		c.hangUp()
	}
	if c.conn != nil && last.Status == acked && last.ID%25 == 0 {
		if c.simple(new(Call), query("SELECT commit_ts, start_ts FROM tidewater.last_transaction()").then(func(rows [][]string) {
			last.TS, last.From = atoi(rows[0][0]), atoi(rows[0][1])
		})) != nil {
			c.hangUp()
		}
	}
	for _, s := range sales {
		c.record(event{Sale: s})
	}
	if last.Code != "" && last.Code != "40001" && !strings.HasPrefix(last.Code, "2") {
		c.sleep(100 * ms)
	}
}

func (c *cashier) begin(sales []*Sale, stmts [][]binding) error {
	s := sales[0]
	if err := c.prepare(&s.Call, slices.Concat(stmts...)); err != nil {
		return err
	}
	if s.Name != "" {
		if err := c.simple(&s.Call, query("SET tidewater.next_name = $1", s.Name)); err != nil {
			c.hangUp()
			return err
		}
	}
	s.Start = c.now()
	if c.Shapes[s.Shape].Form == "interactive" {
		for i, b := range stmts[0] {
			if c.send([]binding{b}); i == len(stmts[0])-1 {
				s.Submit = c.now()
			}
			if err := c.await(&s.Call, c.now(), []binding{b}, &s.Saw); err != nil {
				return err
			}
		}
		return nil
	}
	for i := range sales {
		c.send(stmts[i])
		sales[i].Submit = s.Start
	}
	switch delay := rand.N(150 * ms); {
	case !c.rude:
	case s.ID%8 == 0:
		c.conn.Frontend().Flush()
		c.sleep(delay)
		s.Left = true
		return cmp.Or(c.conn.Conn().Close(), errors.New("it hung up"))
	case s.ID%8 < 3:
		request, at := cancelRequest(c.conn), c.configs[c.Nodes[rand.N(len(c.Nodes))]]
		time.AfterFunc(delay/2, func() { sendCancel(at, request) })
	}
	return c.await(&s.Call, s.Start, stmts[0], &s.Saw)
}

func (r *run) cashier(target, role string, rng *rand.Rand) *cashier {
	c := &cashier{session: r.session(target), unnamed: rng.IntN(5) == 0, binary: rng.IntN(2) == 0}
	c.role = role
	return c
}

func (r *run) spawnTill(spawn func(func(*rand.Rand))) {
	var all, calls, named []int
	for i, sh := range r.Shapes {
		if all = append(all, i); sh.Form != "interactive" {
			calls = append(calls, i)
		}
		if sh.Writes && sh.Form != "interactive" && !slices.ContainsFunc(sh.Verbs, func(v Verb) bool { return v.Undone }) {
			named = append(named, i)
		}
	}
	for _, site := range r.sites() {
		for i := range r.Till {
			spawn(func(rng *rand.Rand) {
				c := r.cashier(site, pick(rng, "", "gate"), rng)
				defer c.hangUp()
				mine, most := slices.Clone(calls), 1
				rng.Shuffle(len(mine), func(i, j int) { mine[i], mine[j] = mine[j], mine[i] })
				switch mine = mine[:10]; i % 10 {
				case 0:
					mine, c.onDial = all[32:], pick(rng, "", replayOn)
				case 1:
					c.onDial = fmt.Sprintf("SET statement_timeout = %d", 40+rng.IntN(200))
				case 2, 3: // only reads, so that nothing of its own holds it back in a fault
					mine = filter(calls, func(i int) bool { return !r.Shapes[i].Writes })
				case 5:
					c.rude = true
				case 4: // an error in a block would fail the next request too
					mine, most = filter(mine, func(i int) bool { return r.Shapes[i].Form != "block" }), 4
				}
				for len(mine) > 0 && r.think(rng, r.TillThink+1) {
					var sales []*Sale
					for range 1 + rng.IntN(most) {
						sales = append(sales, c.draw(rng, pick(rng, mine...)))
					}
					c.sell(sales...)
				}
			})
		}
		spawn(func(rng *rand.Rand) { r.shareNames(rng, named) })
	}
	// These are mostly idle, so that some reads begin inside every fault, at every node.
	reads := filter(calls, func(i int) bool {
		return !r.Shapes[i].Writes && !slices.ContainsFunc(r.Shapes[i].Verbs, func(v Verb) bool { return !slices.Contains(keyVerbs, v.F) })
	})
	for _, node := range r.Nodes {
		for i := 0; i < 8 && len(reads) > 0; i++ {
			spawn(func(rng *rand.Rand) {
				c := r.cashier(node, "", rng)
				defer c.hangUp()
				for r.think(rng, 1500*ms) {
					s := c.draw(rng, reads[i%min(len(reads), 3)])
					for j := range s.Args {
						s.Args[j][0] %= 3
					}
					c.sell(s)
				}
			})
		}
	}
	if r.Chores > 0 {
		spawn(r.doChores)
	}
}

// shareNames has roles of two spaces, and of none, send one name at once from any sites, while others ask after it.
func (r *run) shareNames(rng *rand.Rand, shapes []int) {
	type errand struct {
		name  string
		delay tick
	}
	var desks []chan errand
	done := make(chan struct{})
	roles := []string{"gate", "gate", "kiosk", "rival", "rival", "loner", "office", "office", "clerk", "loner"}
	for i, role := range roles {
		desk, own := make(chan errand), rand.New(rand.NewPCG(rng.Uint64(), 0))
		desks = append(desks, desk)
		go func() {
			c := r.cashier(pick(own, r.sites()...), role, own)
			defer func() { c.hangUp(); done <- struct{}{} }()
			for e := range desk {
				if r.sleep(e.delay); i >= 6 {
					c.inquire(e.name)
					continue
				}
				s := c.draw(own, shapes[own.IntN(4)])
				s.Name = e.name
				if c.sell(s); s.Status == unknown {
					r.noteDoubt(e.name)
				}
			}
		}()
	}
	for r.think(rng, 400*ms) {
		name := r.newName()
		if rng.IntN(10) == 0 {
			r.noteDoubt(name)
		}
		for i, desk := range desks {
			if rng.IntN(2) == 0 {
				select {
				case desk <- errand{name, time.Duration(rng.Int64N(int64(map[bool]tick{false: 100 * ms, true: 400 * ms}[i >= 6])))}:
				default: // it is waiting for an answer
				}
			}
		}
	}
	for _, desk := range desks {
		close(desk)
		<-done
	}
}

func (r *run) noteDoubt(name string) {
	r.state.Lock()
	defer r.state.Unlock()
	r.tillNames = append(r.tillNames, name)
}

func (s *session) inquire(name string) bool {
	q := &Inquiry{Role: s.role}
	q.Name = name
	defer s.record(event{Inquiry: q})
	s.call(&q.Call, func() error {
		return s.extended(&q.Call, query("SELECT committed::text, commit_ts FROM tidewater.outcome($1)", name).then(func(rows [][]string) {
			q.Committed, q.CommitTS = rows[0][0] == "true", atoi(rows[0][1])
		}))
	})
	return q.Code == "" || q.Code == "42501"
}
