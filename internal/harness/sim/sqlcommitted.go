package sim

import (
	"strconv"
	"strings"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/wire"
	"tidewater/internal/txn"
)

// A transaction at READ COMMITTED has a snapshot for each statement, and the model runs it in its last. So these clients act only on rows
// that they lock, which must be the same there, whatever has become of their locks. What they read without a lock has a drawn name, and if
// it is written back over another's change, the audit finds the money missing.

const (
	beginReadCommitted            = "BEGIN ISOLATION LEVEL READ COMMITTED"
	deadlockDetected   pgerr.Code = "40P01"
	unlockedBalance               = "balance AS " + drawn + "balance"
)

// loadBalance reads one as applications do: under a lock, without one, or first without and then under one.
func (c *connection) loadBalance(table string, id int) int {
	var read result
	kind := c.rand.IntN(3)
	if kind > 0 {
		read = c.step(sql("SELECT "+unlockedBalance+" FROM "+table+" WHERE id = $1", id))
	}
	if kind < 2 {
		read = c.step(sql("SELECT balance FROM "+table+" WHERE id = $1 FOR "+oneOf(c.rand, "UPDATE", "NO KEY UPDATE", "SHARE"), id))
	}
	balance, _ := strconv.Atoi(read.value())
	return balance
}

func topUpByStatements(c *connection) {
	card, amount := c.row(), 1+c.rand.IntN(500)
	balance := c.loadBalance("cards", card) + amount
	c.step(sql("UPDATE cards SET balance = $1 WHERE id = $2", balance, card))
	c.step(sql("INSERT INTO entries VALUES ($1, $2, 'top_up', $3, 2, $4)", card, c.requestID(), amount, balance))
	c.step(sql("UPDATE accounts SET balance = balance - $1 WHERE id = 2 RETURNING balance", amount))
}

// inspectByStatements takes its cards in any order, and so meets deadlocks.
func inspectByStatements(c *connection) {
	for range 1 + c.rand.IntN(3) {
		c.step(sql("UPDATE cards SET inspections = inspections + 1 WHERE id = $1 RETURNING inspections, balance", c.row()))
	}
}

// payByStatements has triggers, foreign keys and a unique key, for which it may have a rival.
func payByStatements(c *connection) {
	id, payer, payee, amount := uuidOf(c.rand.IntN(1<<30)), uuidOf(c.row()), uuidOf(c.rand.IntN(c.cards)), c.money()
	if c.chance(0.7) {
		c.step(sql("SELECT balance FROM wallets WHERE id = $1 FOR UPDATE", min(payer, payee)))
		c.step(sql("SELECT balance FROM wallets WHERE id = $1 FOR UPDATE", max(payer, payee)))
	}
	c.step(sql("INSERT INTO payments (id, idempotency_key, payer, payee, amount) VALUES ($1, $2, $3, $4, $5)", id, "key"+strconv.Itoa(c.requestID()), payer, payee, amount))
	c.step(sql("INSERT INTO postings (payment, wallet, amount) VALUES ($1, $2, -$4::numeric), ($1, $3, $4) RETURNING drawn_id, balance_after", id, payer, payee, amount))
}

func spendByStatements(c *connection) {
	from := c.purse()
	c.step(sql("UPDATE purses SET balance = $1 WHERE id = $2", c.loadBalance("purses", from)-1, from))
	c.step(sql("UPDATE purses SET balance = balance + 1 WHERE id = $1 RETURNING balance", c.purse()))
	c.step(sql("INSERT INTO receipts (payer, amount) VALUES ($1, 1) RETURNING drawn_id", from))
}

// converseByStatements sends an interactive transaction at READ COMMITTED.
func (c *connection) converseByStatements(app *application) {
	c.say(sql(beginReadCommitted))
	op, isReal := c.op, c.board.Format() >= wire.Format11
	oneOf(c.rand, app.byStatements...)(c)
	c.step(c.ending())
	if op == nil || !isReal {
		return
	}
	conflicts := op.code() == pgerr.SerializationFailure
	switch {
	case op.Commit != 0:
		c.reach(committedByStatements)
	case conflicts && strings.Contains(op.err.Error(), "would overwrite"):
		c.reach("an update was refused, since it would have lost another")
	case conflicts && strings.Contains(op.err.Error(), "lost its row locks"):
		c.reach("a transaction at READ COMMITTED lost its locks")
	case conflicts && c.calm && c.schemaChanges == 0:
		c.fail("errors", "%v got a conflict, although its writes lock their rows and nothing has failed", op)
	}
}

const committedByStatements = "a transaction committed at READ COMMITTED"

// levelOf returns the isolation that a statement asks for, or else the one so far.
func levelOf(st statement, sofar txn.Isolation) txn.Isolation {
	switch {
	case repeatable.MatchString(st.text):
		return txn.RepeatableRead
	case st.text == beginReadCommitted:
		return txn.ReadCommitted
	}
	return sofar
}
