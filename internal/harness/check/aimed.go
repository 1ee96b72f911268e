package check

import (
	"context"
	_ "embed"
	"fmt"
	"slices"

	"tidewater/internal/harness/check/history"
)

// The aimed clients send the kinds of request behind bugs that random transactions had missed: queue.go, portals.go,
// batches.go and nested.go. Like those of objects.go, each judges its own answers. They are a choice, and so are the
// aimed faults, so that a seed without them stays the test that it was.

//go:embed aimed.sql
var aimedSQL string

// aimedRoles returns the clients of one site.
func (r *run) aimedRoles() (roles []func(context.Context, *client)) {
	if r.options.Aimed {
		roles = []func(context.Context, *client){
			r.addTasks, r.addTasks, r.peekAtTasks, r.countTasks,
			r.withPartner(r.takeJob), r.withPartner(r.copyInParts), r.withPartner(r.skewThroughPortal), r.withPartner(r.nameInBatch),
		}
	}
	if r.options.Large {
		roles = append(roles, r.withPartner(r.loadInSteps))
	}
	return roles
}

// withPartner repeats a round that needs a second connection, at another site. Each round has an id of its own, so what
// an earlier one has left in doubt cannot disturb it.
func (r *run) withPartner(round func(c, partner *client, id int64)) func(context.Context, *client) {
	return func(ctx context.Context, c *client) {
		partner := &client{conn: conn{rec: r.rec}, rng: c.rng}
		defer partner.close()
		for sleep(ctx, objectGap) {
			partner.moveTo(r.elsewhere(c))
			if c.dial() == nil && partner.dial() == nil {
				round(c, partner, r.rounds.Add(1))
			}
		}
	}
}

// elsewhere returns a node that is not in c's site.
func (r *run) elsewhere(c *client) *node {
	return oneOf(c.rng, slices.DeleteFunc(slices.Clone(r.lab.nodes), func(n *node) bool { return n.Site == c.node.Site })...)
}

// require runs a query, and takes any answer but the one value wanted for a violation. An error is left to the judge.
func (c *conn) require(promise history.Promise, sql, want string) {
	rows, ok := c.ask(sql)
	if ok && (len(rows) != 1 || string(rows[0][0]) != want) {
		c.wrong(promise, "%s gave %q, and not %s", sql, rows, want)
	}
}

func (c *conn) wrong(promise history.Promise, format string, args ...any) {
	c.rec.notice(promise, "%s at %s: %s", c.node.Name, history.Format(c.rec.now()), fmt.Sprintf(format, args...))
}

// interact makes a request within an interactive transaction, for which 40001 is a right answer. After that, as after
// any error, the transaction has ended.
func (c *conn) interact(what string, request func(context.Context) error) (ok bool) {
	if c.pg == nil {
		return false
	}
	_ = c.service(what, func(ctx context.Context) error {
		err := request(ctx)
		if ok = err == nil; hasCode(err, "40001") {
			return c.pg.Exec(ctx, "ROLLBACK").Close()
		}
		return err
	})
	return ok
}
