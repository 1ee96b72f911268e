package workload

import (
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"
	"strings"

	"tidewater/internal/harness/workload/app"
)

// Past is the entries that a load has from before its first run. They follow from two numbers, so each node can write its own share
// straight into its store, and an audit need not read them all. Each is a transfer from a card to itself, which moves no money.
type Past struct {
	Cards, Entries int64
}

const (
	// Entries are numbered in the order of their time, and their requests from firstPastRequest on, which is far below any run's.
	firstPastRequest = -1 << 60
	// pastWeeks is how many equal parts they fall in. In an aged load each is a partition.
	pastWeeks = 8
	// The first pastSeeds of each week are loaded through SQL. They show a store which of its tables has that week.
	pastSeeds = 256
	// pastStride is a prime above maxCards, so that it deals the entries to all cards in turn.
	pastStride = 2654435761
)

func (p Past) validate() error {
	if p.Entries < pastWeeks*pastSeeds || p.Cards <= fleetCards || p.Cards > maxCards {
		return fmt.Errorf("a past needs at least %d entries, and from %d to %d cards", pastWeeks*pastSeeds, fleetCards+1, maxCards)
	}
	return nil
}

func (d Dataset) past() Past { return Past{d.Cards, d.PastEntries} }

func (p Past) weekStart(week int) int64 { return p.Entries * int64(week) / pastWeeks }

func (p Past) cardOf(n int64) int64 { return n%p.Cards*pastStride%p.Cards + 1 }

func pastEntry(card, n int64) entry {
	return entry{Card: card, Request: firstPastRequest + n, Op: opTransfer, Amount: -fullPrice(n), Counterparty: card, BalanceAfter: openingBalance(card)}
}

// firstNumbers returns the inverse of cardOf: the number of a card's first entry. Its others follow at steps of Cards.
func (p Past) firstNumbers() func(card int64) int64 {
	inverse := new(big.Int).ModInverse(big.NewInt(pastStride), big.NewInt(p.Cards)).Int64()
	return func(card int64) int64 { return (card - 1) * inverse % p.Cards }
}

// numbers yields those of a card's entries from from to before to, given its first.
func (p Past) numbers(first, from, to int64) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		for n := first + (from-first+p.Cards-1)/p.Cards*p.Cards; n < to && yield(n); n += p.Cards {
		}
	}
}

// entriesOf returns all of a card's, in order.
func (p Past) entriesOf(card int64) (entries []entry) {
	for n := range p.numbers(p.firstNumbers()(card), 0, p.Entries) {
		entries = append(entries, pastEntry(card, n))
	}
	return entries
}

// script follows Ferrolink's schema.
func (p Past) script(partitioned bool) string {
	var sql strings.Builder
	fmt.Fprintf(&sql, "CREATE TABLE past (entries bigint PRIMARY KEY); INSERT INTO past VALUES (%d);\n", p.Entries)
	for week := 0; partitioned && week < pastWeeks; week++ {
		fmt.Fprintf(&sql, "CREATE TABLE entries_week_%d PARTITION OF entries FOR VALUES FROM (%d) TO (%d);\n",
			week, firstPastRequest+p.weekStart(week), firstPastRequest+p.weekStart(week+1))
	}
	return sql.String()
}

func (p Past) seeds(week int) (seeds []entry) {
	for n := p.weekStart(week); len(seeds) < pastSeeds; n++ {
		seeds = append(seeds, pastEntry(p.cardOf(n), n))
	}
	return seeds
}

// seedBatch is an app.Batch.
func (p Past) seedBatch() []app.Copy {
	var text []byte
	for week := range pastWeeks {
		for _, e := range p.seeds(week) {
			text = fmt.Appendf(text, "%d\t%d\t%s\t%d\t%d\t%d\n", e.Card, e.Request, statements[e.Op].Name, e.Amount, e.Counterparty, e.BalanceAfter)
		}
	}
	return []app.Copy{{Table: "entries (" + entryColumns + ")", Text: text}}
}

func findPastEntries(ctx context.Context, s *session) (entries int64, err error) {
	err = s.query(ctx, "SELECT entries FROM past", nil, func(row [][]byte) { entries = integer(row[0]) })
	if sqlState(err) == undefinedTable {
		return 0, nil
	}
	return entries, err
}

// readPast checks the past of a span's first card. `tidewater verify` compares the copies of all the rest.
func (a *siteAudit) readPast(ctx context.Context, s *session, span int) error {
	card := a.spans[span]
	found, err := collect(ctx, s, fmt.Sprintf("SELECT %s FROM entries WHERE card_id = %d AND request_id < 0 ORDER BY request_id", entryColumns, card), entryOfRow)
	if want := a.data.past().entriesOf(card); err == nil && !slices.Equal(found, want) {
		a.add(clauseEntries, "the %d old entries of card %d are not the %d that it was given; has `workload age` been run on every node?", len(found), card, len(want))
	}
	return err
}
