package sim

import (
	"fmt"
	"strconv"
)

// purses is the application of a crossed run. Its table has partitions and cold rows, and its receipts a sequence and a foreign key.

const (
	purseCount        = firstCold + coldRows
	moreThanAPurseHas = purseCount*startingBalance + 1
)

func spend(from, to, amount int) statement {
	return sql("SELECT spend($1, $2, $3)", from, to, amount)
}

// statement moves a cent between each two neighbours.
func (s stretch) statement() statement {
	return sql("UPDATE purses SET balance = balance + 1 - id % 2 * 2 WHERE id >= $1 AND id < $2", s.first, s.first+s.count)
}

// purse draws a contended row, or now and then a cold one.
func (c *connection) purse() int {
	if c.chance(0.1) {
		return c.coldRow()
	}
	return c.row()
}

func (c *connection) lockPurse(id int) statement {
	return sql("SELECT balance FROM purses WHERE id = $1 FOR "+oneOf(c.rand, "UPDATE", "NO KEY UPDATE", "SHARE", "KEY SHARE"), id)
}

func spendSome(c *connection) statement { return spend(c.purse(), c.purse(), 1+c.rand.IntN(600)) }

var purses = &application{
	install: func(int) string {
		return fmt.Sprintf(`
			CREATE TABLE purses (id int PRIMARY KEY, balance int NOT NULL) PARTITION BY RANGE (id);
			CREATE TABLE purses0 PARTITION OF purses FOR VALUES FROM (0) TO (1);
			CREATE TABLE purses1 PARTITION OF purses FOR VALUES FROM (1) TO (64);
			CREATE TABLE purses2 PARTITION OF purses DEFAULT;
			CREATE TABLE receipts (drawn_id bigserial PRIMARY KEY, payer int NOT NULL REFERENCES purses, amount int NOT NULL);
			CREATE PUBLICATION all_purses FOR TABLE purses;
			INSERT INTO purses SELECT n, %d FROM generate_series(0, %d) n;
			CREATE FUNCTION spend(p_from int, p_to int, p_amount int) RETURNS int LANGUAGE plpgsql AS $$
			DECLARE
			    v_balance int;
			BEGIN
			    SELECT balance INTO v_balance FROM purses WHERE id = p_from;
			    IF v_balance >= p_amount THEN
			        UPDATE purses SET balance = v_balance - p_amount WHERE id = p_from;
			        UPDATE purses SET balance = balance + p_amount WHERE id = p_to;
			    END IF;
			    RETURN v_balance;
			END $$;`, startingBalance, purseCount-1)
	},
	glance: func(c *connection) statement { return sql("SELECT id, balance FROM purses WHERE id = $1", c.purse()) },
	calls: []func(*connection) statement{
		spendSome, spendSome, spendSome, spendSome,
		func(c *connection) statement { return spend(c.coldRow(), c.row(), moreThanAPurseHas) },
		func(c *connection) statement { return c.lockPurse(c.purse()) },
		func(c *connection) statement {
			return sql("INSERT INTO receipts (payer, amount) SELECT id, balance FROM purses WHERE id = $1 RETURNING drawn_id", c.purse())
		},
		func(c *connection) statement {
			if c.chance(0.15) {
				return c.drawStretch().statement()
			}
			return spendSome(c)
		},
	},
	turns: []func(*connection){
		func(c *connection) { // It writes back what it has read under a lock of any strength.
			from := c.purse()
			balance, _ := strconv.Atoi(c.step(c.lockPurse(from)).value())
			c.step(sql("UPDATE purses SET balance = $1 WHERE id = $2", balance-1, from), sql("UPDATE purses SET balance = balance + 1 WHERE id = $1", c.purse()))
		},
		func(c *connection) {
			payer := c.purse()
			balance, _ := strconv.Atoi(c.step(c.lockPurse(payer)).value())
			c.step(sql("INSERT INTO receipts (payer, amount) VALUES ($1, $2) RETURNING drawn_id", payer, balance))
		},
	},
	byStatements: []func(*connection){spendByStatements},
	changes: []func(*connection) string{
		replicaIdentityOf("purses0", "purses1", "purses2"),
		func(*connection) string {
			return "ALTER TABLE purses ADD COLUMN IF NOT EXISTS memo text DEFAULT 'none'"
		},
	},
	audit: func(int) string {
		return fmt.Sprintf("SELECT 'money was made or lost' FROM purses HAVING (count(*), sum(balance)) <> (%d, %d)", purseCount, purseCount*startingBalance)
	},
	dumps: []string{"TABLE purses", "TABLE receipts"},
}

// sayOnce sends a statement on a connection of its own.
func (c *client) sayOnce(st statement) {
	conn := c.connect()
	conn.awaitSchema()
	conn.protocol = oneOf(c.rand, c.protocols...)
	conn.say(st)
}
