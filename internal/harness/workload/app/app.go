// Package app says what an application must provide for package workload to load, run and audit it.
//
// An application knows its SQL and its invariants. It knows nothing of nodes, retries or time.
package app

import (
	"context"
	"math/rand/v2"
)

// An App is a schema, the transactions that are sent to it, and their audit.
type App interface {
	// Schema describes the tables and how to fill them.
	Schema() Schema
	// Open reads what the run and its audit must know of the tables, before any transaction is sent.
	// What it returns comes back as History.Opening.
	Open(ctx context.Context, db DB) (opening []int64, err error)
	// Mix describes the transactions.
	Mix() Mix
	// Draw makes up a transaction. It is called from many goroutines, after Open. The id is unique among all
	// runs. A terminal is one client of a closed loop, or a random number in an open one.
	Draw(r *rand.Rand, id int64, terminal int) Transaction
	// Audit reads one site's tables, checks them against each other and against the history, if there is
	// one, and says in a few words what it checked. It may be called for several sites at once, and without Open.
	Audit(ctx context.Context, db DB, h *History, report Reporter) (summary string, err error)
}

// A Schema is an application's tables and functions.
type Schema struct {
	Create, Drop string
	// Probe is a cheap query that fails if the schema has not been created.
	Probe string
	// Batches fill the tables, in any order.
	Batches []Batch
}

// A Batch makes the rows of one transaction. One of its tables must have a key, so that it cannot be
// loaded twice.
type Batch func() []Copy

// A Copy is rows for a table, in COPY's text format.
type Copy struct {
	Table string
	Text  []byte
}

// A Mix is what a connection needs to send an application's transactions.
type Mix struct {
	// Kinds names the transactions whose waits are reported apart.
	Kinds []string
	// Statements are prepared on each connection, and Settings are run there first.
	Statements, Settings []string
}

// A Transaction is a request with all its inputs chosen.
type Transaction struct {
	// Kind is an index of Mix.Kinds.
	Kind int
	// Try makes one attempt. Before it sends what may commit, it notes in facts what the audit needs to know
	// of the request, and afterwards of the answer. Facts are kept from one attempt to the next.
	Try func(c Conn, facts *Facts) error
}

// Facts mean what their application says.
type Facts [6]int64

// A Receipt stands for a transaction that was acknowledged, or may have committed unseen.
type Receipt struct {
	ID      int64
	Facts   Facts
	Kind    uint8
	InDoubt bool
}

// A History is what the clients of a run were told.
type History struct {
	Opening  []int64
	Receipts []Receipt
	// Ours reports whether an id is of this run.
	Ours func(id int64) bool
}

// A Reporter takes what an audit finds wrong, under the name of the clause that is broken. Any goroutine may call it.
type Reporter func(clause, format string, args ...any)
