package sim

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"

	"tidewater/internal/base/pgerr"
	"tidewater/internal/harness/workload"
	"tidewater/internal/harness/workload/payments"
	"tidewater/internal/txn"
)

// application is a schema and what its clients do with it.
type application struct {
	// install returns the SQL that makes its tables, for so many contended rows.
	install func(rows int) string
	// calls each draw a statement that keeps the audit true.
	calls []func(*connection) statement
	// glance, if not nil, draws a read of one row by its key.
	glance func(*connection) statement
	// turns each lock a row in an open transaction, and go on by what they have read.
	turns []func(*connection)
	// changes each draw a schema change.
	changes []func(*connection) string
	// audit returns a row for each rule that is broken. It looks nothing up row by row in a table that grows, since each
	// look may be a trip to a busy node. dumps read all rows.
	audit func(rows int) string
	dumps []string
}

// row draws one of the contended rows. The first are the busiest.
func (c *client) row() int { return min(c.rand.IntN(c.cards), c.rand.IntN(c.cards)) }

// requestID is mostly new. Otherwise it repeats a recent one, as a client does that got no answer.
func (c *connection) requestID() int {
	if c.chance(0.15) {
		return max(c.requests-c.rand.IntN(4), 0)
	}
	c.requests++
	return c.requests
}

const startingBalance = 1000

var ferrolink = &application{
	install: func(rows int) string {
		return workload.Schema + fmt.Sprintf(`
			INSERT INTO cards (id, balance) SELECT n, %d FROM generate_series(0, %d) n;
			INSERT INTO accounts VALUES (0, 0), (1, 0), (2, 0);
			INSERT INTO fares VALUES (0, 120), (1, 275);
			INSERT INTO gates VALUES (0, 0, 0), (1, 1, 0), (2, 1, 1);`, startingBalance, rows-1)
	},
	glance: func(c *connection) statement { return sql("SELECT id, balance FROM cards WHERE id = $1", c.row()) },
	calls: []func(*connection) statement{
		tap, tap, tap, tap,
		func(c *connection) statement { // There is no account 3.
			return sql("SELECT top_up($1, $2, $3, $4)", c.requestID(), c.row(), oneOf(c.rand, 2, 2, 2, 0, 3), c.rand.IntN(900))
		},
		func(c *connection) statement {
			return sql("SELECT transfer($1, $2, $3, $4)", c.requestID(), c.row(), c.rand.IntN(c.cards+1), 1+c.rand.IntN(600))
		},
		func(c *connection) statement { return sql("SELECT inspect($1, $2)", c.row(), c.rand.IntN(3)) },
		func(c *connection) statement {
			return sql("SELECT balance, rides FROM cards WHERE id = $1"+oneOf(c.rand, "", "", " FOR UPDATE", " FOR SHARE"), c.row())
		},
		func(c *connection) statement {
			return sql("SELECT request_id, amount, balance_after FROM entries WHERE card_id = $1 ORDER BY request_id DESC LIMIT 3", c.row())
		},
		func(c *connection) statement {
			return sql("UPDATE fares SET price = $1 WHERE id = $2", 100+c.rand.IntN(200), c.rand.IntN(2))
		},
		func(c *connection) statement {
			return sql("UPDATE fares SET price = price + 1 WHERE id = $1"+oneOf(c.rand, "", " RETURNING price"), c.rand.IntN(2))
		},
		func(c *connection) statement { // These stay near their limits.
			return sql("UPDATE fares SET price = "+oneOf(c.rand, "price + 60 WHERE price + 60 <= 300", "price - 60 WHERE price > 180")+" AND id = $1", c.rand.IntN(2))
		},
		func(c *connection) statement { // It looks at what it adds to.
			return sql("UPDATE fares SET price = price + (SELECT price % 3 + 1 FROM fares WHERE id = $1) WHERE id = $1", c.rand.IntN(2))
		},
		func(c *connection) statement { // At most one card is blocked, which invites write skew.
			return sql("UPDATE cards SET blocked = NOT EXISTS (SELECT FROM cards WHERE blocked) WHERE id = $1 RETURNING blocked", c.row())
		},
		func(c *connection) statement {
			return sql("UPDATE cards SET inspections = inspections + 1 WHERE id = $1", c.row())
		},
	},
	turns: []func(*connection){
		func(c *connection) { // A top-up, as an ORM makes it.
			card, amount := c.row(), 1+c.rand.IntN(500)
			read := c.step(sql("SELECT balance FROM cards WHERE id = $1"+oneOf(c.rand, " FOR UPDATE", " FOR UPDATE", ""), card))
			balance, _ := strconv.Atoi(read.value())
			c.step(sql("UPDATE cards SET balance = $1 WHERE id = $2", balance+amount, card))
			c.step(sql("INSERT INTO entries VALUES ($1, $2, 'top_up', $3, 2, $4)", card, c.requestID(), amount, balance+amount),
				sql("UPDATE accounts SET balance = balance - $1 WHERE id = 2", amount))
		},
		func(c *connection) {
			card := c.row()
			seen, _ := strconv.Atoi(c.step(sql("SELECT inspections FROM cards WHERE id = $1 FOR UPDATE", card)).value())
			c.step(sql("UPDATE cards SET inspections = $1 WHERE id = $2", seen+1, card))
		},
	},
	changes: []func(*connection) string{
		replicaIdentityOf("cards", "accounts"),
		func(c *connection) string {
			return fmt.Sprintf("ALTER TABLE %s ADD COLUMN IF NOT EXISTS extra%d int DEFAULT 7", oneOf(c.rand, "cards", "accounts", "entries"), c.rand.IntN(2))
		},
		func(c *connection) string {
			return oneOf(c.rand, "CREATE INDEX ", "CREATE INDEX CONCURRENTLY ") + oneOf(c.rand,
				"IF NOT EXISTS by_party ON entries (counterparty, kind)", "IF NOT EXISTS by_balance ON accounts (balance)", "IF NOT EXISTS by_blocked ON cards (blocked)")
		},
		func(c *connection) string {
			return "DROP INDEX IF EXISTS " + oneOf(c.rand, "by_party", "by_balance", "by_blocked")
		},
		func(c *connection) string {
			return fmt.Sprintf(oneOf(c.rand, "REINDEX TABLE %s", "ALTER TABLE %s DROP COLUMN IF EXISTS extra0"), oneOf(c.rand, "cards", "accounts", "entries"))
		},
	},
	audit: func(rows int) string {
		return fmt.Sprintf(`
			SELECT 'money was made or lost' WHERE (SELECT sum(balance) FROM cards) + (SELECT sum(balance) FROM accounts) <> %d
			UNION ALL SELECT 'the entries do not explain card ' || id FROM cards c
			 WHERE balance <> %d + (SELECT coalesce(sum(amount), 0) FROM entries WHERE card_id = c.id)
			                     - (SELECT coalesce(sum(amount), 0) FROM entries WHERE counterparty = c.id AND kind = 'transfer')
			    OR rides <> (SELECT count(*) FROM entries WHERE card_id = c.id AND kind = 'tap')
			UNION ALL SELECT 'the entries do not explain account ' || id FROM accounts a
			 WHERE balance <> -(SELECT coalesce(sum(amount), 0) FROM entries WHERE counterparty = a.id AND kind <> 'transfer')
			    OR NOT EXISTS (SELECT FROM accounts WHERE balance = a.balance)`, rows*startingBalance, startingBalance)
	},
	dumps: []string{"TABLE cards", "TABLE accounts", "TABLE fares", "TABLE entries"},
}

func tap(c *connection) statement {
	return sql("SELECT tap($1, $2, $3)", c.requestID(), c.row(), c.rand.IntN(3))
}

//go:embed ledger.sql
var ledgerSchema string

func uuidOf(n int) string { return fmt.Sprintf("%08x-0000-4000-8000-%012x", uint32(n)*2654435761, n) }

// wallet draws a contended wallet, or now and then one of two that come and go.
func (c *connection) wallet() string {
	if c.chance(0.15) {
		return uuidOf(c.passingWallet())
	}
	return uuidOf(c.row())
}

func (c *connection) passingWallet() int { return c.cards + c.requests/16*2 + c.rand.IntN(2) }

func (c *connection) money() string {
	return fmt.Sprintf("%d.%02d", c.rand.IntN(70), c.rand.IntN(100))
}

// payment draws the arguments of pay. A request that is repeated has a new id, and the old key.
func (c *connection) payment() []any {
	return []any{uuidOf(c.rand.IntN(1 << 30)), fmt.Sprint("key", c.requestID()), c.wallet(), uuidOf(c.rand.IntN(c.cards)), c.money()}
}

func pay(c *connection) statement {
	return sql("SELECT "+oneOf(c.rand, "pay", "pay", "pay_what_fits")+"($1, $2, $3, $4, $5)", c.payment()...)
}

func invoice(c *connection) statement {
	return sql("SELECT invoice($1, $2) AS drawn_id", c.wallet(), c.money())
}

var ledger = &application{
	install: func(rows int) string {
		var wallets []string
		for n := range rows {
			wallets = append(wallets, fmt.Sprintf("('%s', 'owner%d', 100)", uuidOf(n), n))
		}
		return payments.Wallets + ledgerSchema + "INSERT INTO wallets (id, owner, overdraft) VALUES " + strings.Join(wallets, ", ") + ";"
	},
	glance: func(c *connection) statement {
		return sql("SELECT owner, balance FROM wallets WHERE id = $1", c.wallet())
	},
	calls: []func(*connection) statement{
		pay, pay, pay, pay, invoice, invoice,
		func(c *connection) statement {
			n := c.passingWallet()
			return sql("INSERT INTO wallets (id, owner, overdraft) VALUES ($1, $2, 50)"+oneOf(c.rand, "", " ON CONFLICT DO NOTHING"), uuidOf(n), fmt.Sprint("owner", n|1))
		},
		func(c *connection) statement {
			return sql("DELETE FROM wallets WHERE id = $1", uuidOf(c.passingWallet()))
		},
		func(c *connection) statement {
			return sql("UPDATE wallets SET overdraft = $1 WHERE owner = $2", 50+c.rand.IntN(100), fmt.Sprint("owner", c.row()))
		},
		func(c *connection) statement {
			return sql("SELECT place, amount, balance_after FROM postings WHERE wallet = $1 ORDER BY place DESC LIMIT 3", c.wallet())
		},
		func(c *connection) statement {
			return sql("SELECT count(*), sum(amount) FROM payments WHERE payer = $1 AND amount > $2", c.wallet(), c.money())
		},
	},
	turns: []func(*connection){
		func(c *connection) { // A payment, as an ORM makes it.
			args := c.payment()
			id, payer, payee, amount := args[0], args[2], args[3], args[4]
			c.step(sql("SELECT owner, balance FROM wallets WHERE id IN ($1, $2) ORDER BY id FOR UPDATE", payer, payee))
			c.step(sql("INSERT INTO payments (id, idempotency_key, payer, payee, amount) VALUES ($1, $2, $3, $4, $5) RETURNING drawn_token, drawn_at", args...))
			c.step(sql("INSERT INTO postings (payment, wallet, amount) VALUES ($1, $2, -$4::numeric), ($1, $3, $4) RETURNING drawn_id, balance_after", id, payer, payee, amount))
		},
	},
	changes: []func(*connection) string{
		func(c *connection) string {
			return fmt.Sprintf("CREATE OR REPLACE FUNCTION surcharge() RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN 0.%02d; END $$", c.rand.IntN(100))
		},
		replicaIdentityOf("wallets", "payments", "turnover"),
		func(c *connection) string {
			return fmt.Sprintf("ALTER TABLE %s ADD COLUMN IF NOT EXISTS memo text DEFAULT 'none'", oneOf(c.rand, "wallets", "payments", "postings", "turnover"))
		},
		func(c *connection) string {
			return oneOf(c.rand, "CREATE INDEX ", "CREATE INDEX CONCURRENTLY ") + "IF NOT EXISTS by_payee ON payments (payee)"
		},
		func(*connection) string { return "DROP INDEX IF EXISTS by_payee" },
	},
	audit: func(int) string {
		return `
			SELECT 'the books do not balance' WHERE (SELECT sum(balance) FROM wallets) <> 0
			UNION ALL SELECT 'the postings do not explain ' || owner FROM wallets w
			 WHERE balance < -overdraft OR (balance, postings) <> (SELECT coalesce(sum(amount), 0), count(*) FROM postings WHERE wallet = w.id)
			UNION ALL SELECT 'the running balance is wrong at ' || drawn_id
			  FROM (SELECT *, sum(amount) OVER w AS running, row_number() OVER w AS n FROM postings WINDOW w AS (PARTITION BY wallet ORDER BY place)) p
			 WHERE (balance_after, place) <> (running, n)
			UNION ALL SELECT 'a payment and its postings differ: ' || id
			  FROM (SELECT id, 2 * amount AS due FROM payments UNION ALL SELECT payment, -abs(amount) FROM postings) p GROUP BY id HAVING sum(due) <> 0
			UNION ALL SELECT 'the index of postings is wrong'
			 WHERE (SELECT count(*) FROM postings WHERE payment >= '00000000-0000-0000-0000-000000000000') <> (SELECT count(*) FROM postings)
			UNION ALL SELECT 'a key was used twice' WHERE (SELECT count(*) - count(DISTINCT idempotency_key) FROM payments) <> 0
			UNION ALL SELECT 'an index of payments is wrong, or a wallet is gone'
			 WHERE (SELECT sum((SELECT count(*) FROM payments WHERE payer = w.id) + (SELECT count(*) FROM payments WHERE payee = w.id)) FROM wallets w) <> 2 * (SELECT count(*) FROM payments)
			UNION ALL SELECT 'an invoice has no wallet' FROM invoices WHERE wallet NOT IN (SELECT id FROM wallets)
			UNION ALL SELECT 'the turnover is wrong' FROM turnover WHERE (invoiced, invoices) <> (SELECT coalesce(sum(amount), 0), count(*) FROM invoices)`
	},
	dumps: []string{"TABLE wallets", "TABLE payments", "TABLE postings", "TABLE invoices", "TABLE turnover"},
}

// sqlShape is what a seed of SQL settles beside its shape.
type sqlShape struct {
	applications []*application
	// calls are those of the applications that this run makes, so that some runs do little but one thing.
	calls []func(*connection) statement
	// protocols are those that connections choose from.
	protocols []protocol
	// schemaChanges is the share of such transactions.
	schemaChanges float64
	// rerunsAtGateways has the adjudicator send every loser back.
	rerunsAtGateways bool
	// spotChecks has the gateways run all their commits again.
	spotChecks bool
	// steady is the share of transactions that are one statement and nothing else, as most of an application's are.
	steady float64
}

// drawSQLShape is drawShape for clients that speak SQL.
func drawSQLShape(random *rand.Rand) shape {
	s := drawShape(random)
	for range 2 { // Transactions meet most, and locks can be judged, where there is no fault.
		if !s.calm {
			s = drawShape(random)
		}
	}
	s.steps, s.leaps, s.staleReaders = nil, false, false
	// A transaction of SQL costs ten times one of the simulator's own.
	s.think = max(s.think, time.Duration(s.clientsPerNode*(s.nodes[0]+s.nodes[1]+s.nodes[2]))*s.length/400)
	s.sqlShape = &sqlShape{
		applications:     oneOf(random, []*application{ferrolink}, []*application{ledger}, []*application{ferrolink}, []*application{ledger}, []*application{ferrolink, ledger}, []*application{visits}),
		protocols:        oneOf(random, []protocol{simple}, []protocol{prepared}, []protocol{simple, unnamed, prepared}),
		schemaChanges:    oneOf(random, 0, 0.02, 0.08),
		rerunsAtGateways: random.IntN(6) == 0,
		spotChecks:       random.IntN(2) == 0,
	}
	share := oneOf(random, 0.25, 1)
	if random.IntN(5) < 2 {
		s.beSteady(random)
		share = oneOf(random, 0.1, 0.25)
	}
	for _, app := range s.applications {
		for i, call := range app.calls {
			if i == 0 || random.Float64() < share {
				s.calls = append(s.calls, call)
			}
		}
	}
	return s
}

// awaitSchema returns once the applications are installed. One client at a time tries that.
func (c *connection) awaitSchema() {
	for !c.installed {
		if other := c.installer; other != nil && !other.dead {
			c.sleep(50 * ms)
			continue
		}
		c.installer = c.process
		text := "CREATE TABLE ballast (id int PRIMARY KEY, n bigint, filler text);\n"
		for _, app := range c.applications {
			text += app.install(c.cards)
		}
		const duplicateTable = "42P07"
		switch err := c.sayWithUsualWindow(sql(text)).err; {
		case err == nil || err.Code == duplicateTable:
			c.installed = true
		case !isMishap(err):
			c.fail("errors", "the schema was refused: %v", err)
			fallthrough
		default:
			c.installer = nil
			c.sleep(200 * ms)
		}
	}
}

// sayWithUsualWindow lets a statement's pieces go as many at a time as a real node's do. A schema has hundreds of tiny
// ones. At one in a round trip they would outlast the faults, and use up the time in which the cluster has to recover.
func (c *connection) sayWithUsualWindow(st statement) result {
	sizes := &c.cores.Gateway.Sizes
	defer func(drawn int) { sizes.RequestsAhead = drawn }(sizes.RequestsAhead)
	sizes.RequestsAhead = txn.UsualSizes.RequestsAhead
	return c.say(st)
}

// workInSQL sends transactions until the run is over.
func (c *client) workInSQL() {
	conn := c.connect()
	conn.awaitSchema()
	conn.protocol = oneOf(c.rand, c.protocols...)
	for c.sleep(c.between(0, 2*c.think)); !c.resting; c.sleep(c.between(0, 2*c.think)) {
		app := oneOf(c.rand, c.applications...)
		switch {
		case c.chance(c.steady):
			conn.repeatSomething(app)
		case c.chance(c.schemaChanges):
			conn.say(sql(oneOf(c.rand, app.changes...)(conn)))
		case c.chance(0.01):
			conn.audit(app)
		case c.chance(0.03) && len(c.record.names) > 0:
			c.askOutcome(oneOf(c.rand, c.record.names...))
		case c.chance(0.03):
			conn.aside("SET tidewater.max_staleness = '1s'")
			conn.next.MaxStaleness = time.Second
			conn.say(sql(app.audit(c.cards)))
			conn.aside("RESET tidewater.max_staleness")
		default:
			conn.transact(app)
		}
	}
}

// transact sends a transaction, and mostly does what the contract advises after an error.
func (c *connection) transact(app *application) {
	var statements []statement
	for range oneOf(c.rand, 1, 1, 1, 1, 2, 2, 3, 4) {
		statements = append(statements, oneOf(c.rand, c.calls...)(c))
	}
	r := request{interactive: c.chance(c.interactive), pause: c.between(0, 20*ms)}
	if r.interactive && c.chance(0.1) {
		r.pause = c.spread(100*ms, time.Second)
	}
	if c.chance(0.15) {
		r.Name = fmt.Sprint("n", len(c.record.names))
		c.record.names = append(c.record.names, r.Name)
	}
	if r.Replays = r.interactive && c.chance(c.replaying); r.Replays {
		c.aside("SET tidewater.replay = on")
		defer c.aside("RESET tidewater.replay")
	}
	if c.chance(0.03) {
		r.timeout = c.spread(ms, time.Second)
		c.aside(fmt.Sprint("SET statement_timeout = ", r.timeout.Milliseconds()))
		defer c.aside("RESET statement_timeout")
	}
	begin := sql("BEGIN")
	if c.chance(c.repeatable) {
		begin = sql("BEGIN ISOLATION LEVEL REPEATABLE READ")
	}
	for !c.resting {
		if c.next = r; r.Name != "" {
			c.name(r.Name)
		}
		switch {
		case r.interactive:
			c.converse(app, begin, statements)
		case c.chance(0.3):
			c.say(append(append([]statement{begin}, statements...), c.ending())...)
		default:
			c.say(statements...)
		}
		if c.op != nil {
			c.say(sql("ROLLBACK"))
		}
		switch code := c.busy.code(); {
		case code == "" || c.chance(0.2):
			return
		case code != pgerr.SerializationFailure && (code != pgerr.CompletionUnknown || r.Name == ""):
			c.sleep(200 * ms)
			return
		}
	}
}

func (c *connection) ending() statement {
	if c.chance(0.05) {
		return sql("ROLLBACK")
	}
	return sql("COMMIT")
}

// converse sends an interactive transaction.
func (c *connection) converse(app *application, begin statement, statements []statement) {
	c.say(begin)
	if c.chance(0.4) {
		oneOf(c.rand, app.turns...)(c)
		statements = statements[1:]
	}
	for _, st := range statements {
		if c.status != 'T' || !c.chance(0.2) {
			c.step(st)
		} else if err := c.step(sql("SAVEPOINT s"), st).err; c.op != nil && !isMishap(err) && (err != nil || c.chance(0.5)) {
			c.say(sql("ROLLBACK TO s"))
		}
	}
	c.step(c.ending())
}

// step goes on with an open transaction after a pause, unless that has failed.
func (c *connection) step(statements ...statement) result {
	if c.status != 'T' {
		return result{}
	}
	c.dawdle(c.op, c.op.pause)
	return c.say(statements...)
}

// audit reports whether it got an answer. Whatever the snapshot, the money must add up.
func (c *connection) audit(app *application) bool {
	r := c.say(sql(app.audit(c.cards)))
	if len(r.rows) > 0 || r.err != nil && !isMishap(r.err) {
		c.fail("audit", "at %s: %v", c.id, r)
	}
	return r.err == nil
}

// commitAndRead reports whether the node has committed a write, and then read and audited all rows.
func (c *connection) commitAndRead() bool {
	c.awaitSchema()
	if c.say(sql("INSERT INTO ballast VALUES ($1, 1) ON CONFLICT (id) DO UPDATE SET n = ballast.n + 1", c.index)).err != nil {
		return false
	}
	for _, app := range c.applications {
		var dumps []statement
		for _, text := range app.dumps {
			dumps = append(dumps, sql(text))
		}
		if c.say(dumps...).err != nil || !c.audit(app) {
			return false
		}
	}
	return true
}

// commitBallast reports whether a large commit was acknowledged.
func (c *connection) commitBallast() bool {
	c.awaitSchema()
	c.crawls = c.cores.Gateway.Sizes.FragmentBytes == tinyFragment
	defer func() { c.crawls = false }()
	return c.say(sql("INSERT INTO ballast VALUES ($1, 0, repeat('x', $2))", maxMachines+c.requestID(), ballastBytes)).err == nil
}

// replicaIdentityOf is the change by which tables begin or cease to log their old rows. The model must write the same ones.
func replicaIdentityOf(tables ...string) func(*connection) string {
	return func(c *connection) string {
		return "ALTER TABLE " + oneOf(c.rand, tables...) + " REPLICA IDENTITY " + oneOf(c.rand, "FULL", "FULL", "DEFAULT")
	}
}
