package session

import (
	"testing"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/sql/engine"
	"tidewater/internal/txn"
	"tidewater/internal/txn/txntest"
)

// shortcutTaker stands for a loop, so that a test can choose what happens between a call and the rereading of its request.
type shortcutTaker struct {
	*Session
	*listener
	t *testing.T
	// lose, if not nil, is what comes of every call.
	lose error
}

func (c *shortcutTaker) RowDescription(columns []engine.Column, _ Formats) {
	c.words = append(c.words, columns[0].Type.String())
}

func startShortcuts(t *testing.T, schema string) *shortcutTaker {
	c, rerun := &shortcutTaker{t: t}, NewEngine().NewRerun()
	c.Session, c.listener = join(t, txntest.New(txntest.Options{Calls: true, Rerun: func(tx txn.Tx, program, buf []byte) ([]byte, bool, error) {
		if c.lose != nil {
			return nil, false, c.lose
		}
		return rerun(tx, program, buf)
	}}))
	c.out = c
	c.Query([]byte(schema))
	c.take()
	return c
}

// statements sends each as the unnamed one, and no Sync.
func (c *shortcutTaker) statements(texts ...string) {
	for _, text := range texts {
		c.Parse(nil, []byte(text), nil)
		c.Bind(nil, nil, nil, nil)
		c.DescribePortal(nil)
		c.Execute(nil, 0)
	}
}

// learn sends a request twice, since the first has to find the statements' shapes.
func (c *shortcutTaker) learn(texts ...string) *Shortcut {
	for range 2 {
		c.statements(texts...)
		c.Sync()
	}
	sc, ok := c.Shortcut()
	if words := c.take(); !ok {
		c.t.Fatalf("there is no shortcut after %s", words)
	}
	return &sc
}

// call takes a shortcut, and leaves its answer to the session.
func (c *shortcutTaker) call(sc *Shortcut) {
	settled := make(chan struct{})
	batch := c.db.NewBatch(func() { close(settled) })
	var a Arguments
	a.Begin(sc)
	for range sc.executes {
		a.Add(nil, nil)
	}
	if !c.Lend(func() {}) || !c.StartCall(batch, sc, &a, c.engine.Now()) {
		c.t.Fatal("the call was not started")
	}
	batch.Submit()
	<-settled
	batch.Deliver()
	c.Reclaim()
}

func TestResumedCallIsDescribedByItsOwnShape(t *testing.T) {
	const update = "UPDATE t SET v = v + 1 RETURNING v"
	for name, meanwhile := range map[string]func(*shortcutTaker){
		"another schema has the same statement": func(c *shortcutTaker) {
			other, err := c.engine.NewSession(Options{
				Database: c.db, Output: new(listener), Login: Login{User: "tidewater", Trusted: true}, Parameters: map[string]string{"search_path": "other"},
			})
			if err != nil {
				c.t.Fatal(err)
			}
			defer other.Close()
			other.Parse(nil, []byte(update), nil)
			other.Sync()
		},
		"the node forgets the statement": func(c *shortcutTaker) {
			clear(c.engine.statements.young)
			clear(c.engine.statements.old)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startShortcuts(t, "CREATE TABLE t (v bigint); INSERT INTO t VALUES (0); CREATE SCHEMA other; CREATE TABLE other.t (v float8)")
			c.call(c.learn(update))
			meanwhile(c)
			c.statements(update)
			c.Sync()
			c.expect(t, "bigint, UPDATE 1, I")
		})
	}
}

func TestResumedCallTeachesNoShortcutThatMisfitsItsTemplate(t *testing.T) {
	const update = "UPDATE t SET v = CASE WHEN v < 100 THEN v + 1 ELSE random() END"
	c := startShortcuts(t, "CREATE TABLE t (v float8); INSERT INTO t VALUES (0)")
	unseeded := c.learn(update)
	c.call(unseeded)
	unseeded.unnamed.statement.random.Store(true) // as when another client's attempt comes to random()
	c.statements(update)
	c.Sync()
	c.expect(t, "UPDATE 1, I")
	if sc, ok := c.Shortcut(); ok && sc.template == unseeded.template && sc.seeded {
		t.Error("the new shortcut would send a seed where its template reads parameters")
	}
}

func TestCallThatMayHaveCommittedIsNeverReportedAsRolledBack(t *testing.T) {
	const first, second = "INSERT INTO t SELECT v FROM n WHERE v < 3 UNION ALL SELECT 0 FROM n WHERE v = 3", "UPDATE n SET v = v + 1"
	for name, fate := range map[string]error{"committed": nil, "in doubt": pgerr.New(pgerr.CompletionUnknown, "cut off")} {
		t.Run(name, func(t *testing.T) {
			c := startShortcuts(t, "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE n (v int); INSERT INTO n VALUES (0)")
			sc := c.learn(first, second)
			c.lose = fate
			c.call(sc)
			c.lose = nil
			c.statements(first)  // If it were run again after the commit, it would meet a duplicate key.
			c.Fail(errCancelled) // as when the second has left the node's cache, and its parse is cancelled
			c.Sync()
			c.expect(t, "40003, I")
			c.statements(second)
			c.Sync()
			c.expect(t, "UPDATE 1, I")
		})
	}
}

func TestResumedCallWithMoreDescriptionsThanGuesses(t *testing.T) {
	c := startShortcuts(t, "SELECT 1")
	if c.loan.resumes = true; c.guessShape(new(statement)) != nil {
		t.Error("a shape was guessed from nothing")
	}
	c.loan.resumes = false
}
