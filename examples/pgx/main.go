// Command pgx tops up a card and charges a fare, each exactly once. Usage: REQUEST CARD URL...
package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

const gate, clearingAccount, amount = 1, 3001, 500

type client struct {
	urls []string
	conn *pgx.Conn
}

// retry repeats work until it succeeds. inDoubt tells it that the last try may have committed.
func (c *client) retry(ctx context.Context, work func(inDoubt bool) error) (err error) {
	inDoubt := false
	for try := range 20 {
		if c.conn == nil {
			c.conn, err = pgx.Connect(ctx, c.urls[try%len(c.urls)])
		}
		if c.conn != nil {
			if err = work(inDoubt); err == nil {
				return nil
			}
		}
		code := "broken"
		// With class 08 a pooler says that its own connection has broken.
		if e, ok := errors.AsType[*pgconn.PgError](err); ok && !strings.HasPrefix(e.Code, "08") {
			code = e.Code
		}
		switch code {
		case "40001": // A conflict. Try again at once, on this connection, which keeps its place in line.
			inDoubt = false
			continue
		case "40003", "broken":
			inDoubt = true
		case "53000", "57P01", "57P03": // Nothing was committed, but this node cannot help just now.
		default:
			return err
		}
		if c.conn != nil {
			c.conn.Close(ctx)
		}
		c.conn = nil
		time.Sleep(100 * time.Millisecond << min(try, 4))
	}
	return err
}

// topUp is an interactive transaction. Each try has a name, by which any node can tell its fate.
func (c *client) topUp(ctx context.Context, request, card int64) (balance int64, err error) {
	var name string
	err = c.retry(ctx, func(inDoubt bool) error {
		if inDoubt && name != "" {
			var committed bool
			if err := c.conn.QueryRow(ctx, "SELECT committed FROM tidewater.outcome($1)", name).Scan(&committed); err != nil || committed {
				return err
			}
		}
		name = rand.Text()
		return pgx.BeginFunc(ctx, c.conn, func(tx pgx.Tx) error {
			// After BEGIN, so that no pooler can part the two.
			if _, err := tx.Exec(ctx, "SET LOCAL tidewater.next_name = '"+name+"'"); err != nil {
				return err
			}
			if err := tx.QueryRow(ctx, "SELECT balance FROM cards WHERE id = $1", card).Scan(&balance); err != nil {
				return err
			}
			balance += amount
			writes := new(pgx.Batch)
			writes.Queue("UPDATE cards SET balance = $1 WHERE id = $2", balance, card)
			writes.Queue("UPDATE accounts SET balance = balance - $1 WHERE id = $2", amount, clearingAccount)
			writes.Queue("INSERT INTO entries VALUES ($1, $2, 'top_up', $3, $4, $5)", card, request, amount, clearingAccount, balance)
			return tx.SendBatch(ctx, writes).Close()
		})
	})
	return balance, err
}

// tap is a one-message transaction, which never gets 40001. The function recognises a request that
// it has seen before, so after a doubt it is simply called again.
func (c *client) tap(ctx context.Context, request, card int64) (balance int64, err error) {
	err = c.retry(ctx, func(bool) error {
		return c.conn.QueryRow(ctx, "SELECT tap($1, $2, $3)", request, card, gate).Scan(&balance)
	})
	return balance, err
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	if len(os.Args) < 4 {
		log.Fatal("usage: REQUEST CARD URL...")
	}
	request, card := must(strconv.ParseInt(os.Args[1], 10, 64)), must(strconv.ParseInt(os.Args[2], 10, 64))
	ctx, c := context.Background(), &client{urls: os.Args[3:]}
	fmt.Println("after the top-up:", must(c.topUp(ctx, request, card)))
	fmt.Println("after the fare:", must(c.tap(ctx, request+1, card)))
}
