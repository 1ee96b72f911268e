package payments

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"

	"tidewater/internal/harness/workload/app"
)

// The clauses of the audit.
const (
	clauseWallets  = "wallets"
	clauseEntry    = "double entry"
	clauseChain    = "chain"
	clauseGuard    = "guard"
	clauseRequests = "requests"
	clauseIndexes  = "indexes"
)

const (
	rowsPerScan = 50_000
	// indexSamples wallets are also looked up by the secondary indexes.
	indexSamples = 100
)

// A wallet is its row, and what the other tables say of it.
type wallet struct {
	found    bool
	balance  app.Cents
	postings int64

	chain app.Chain
	// lowest is the least balance that it has had, and paid counts the payments that it has made.
	lowest app.Cents
	paid   int64
}

// A posting is a row of postings.
type posting struct {
	payment, leg, wallet, place int64
	amount, after               app.Cents
}

// A booking is a row of payments, and its postings.
type booking struct {
	id, payer, payee int64
	key              string
	amount           app.Cents
	postings         []posting
}

// An audit is that of one site. Its memory goes with the wallets and the receipts, not with the postings.
type audit struct {
	report   app.Reporter
	receipts *app.Matcher

	mu       sync.Mutex
	wallets  []wallet
	payments int64
	digest   int64
}

// Audit implements app.App.
func (*App) Audit(ctx context.Context, db app.DB, h *app.History, report app.Reporter) (string, error) {
	size, err := app.ReadSize(ctx, db, sizeTable, 0)
	if err != nil {
		return "", err
	}
	a := &audit{report: report, receipts: app.NewMatcher(h), wallets: make([]wallet, size)}
	if err := inRanges(ctx, db, size, a.readWallets); err != nil {
		return "", err
	}
	var postings int64
	for i := range a.wallets {
		postings += a.wallets[i].postings
	}
	if err := inRanges(ctx, db, postings, a.readPayments); err != nil {
		return "", err
	}
	a.checkWallets()
	declines := a.checkRowless()
	err = db.Each(ctx, indexSamples, a.checkIndexes)
	return fmt.Sprintf("%d wallets, %d payments, %d requests, %d declined, digest %08x", size, a.payments, a.receipts.Receipts(), declines, uint32(a.digest)), err
}

// A keyRange gives the condition that a column is within it.
type keyRange func(column string) string

// inRanges reads all uuids, in as many ranges as so many rows need.
func inRanges(ctx context.Context, db app.DB, rows int64, read func(context.Context, app.DB, keyRange) error) error {
	n := 2 + min(max(rows, 0)/rowsPerScan, 1<<16)
	bound := func(i int64) string { return fmt.Sprintf("'%08x-0000-0000-0000-000000000000'", i<<32/n) }
	return db.Each(ctx, int(n), func(ctx context.Context, db app.DB, job int) error {
		return read(ctx, db, func(column string) string {
			where := column + " >= " + bound(int64(job))
			if next := int64(job) + 1; next < n {
				where += " AND " + column + " < " + bound(next)
			}
			return where
		})
	})
}

// numberOf is the inverse of uuid. It gives the least number for a key that no client made.
func numberOf(key string) int64 {
	n, _ := strconv.ParseUint(strings.Replace(key[min(19, len(key)):], "-", "", 1), 16, 64)
	if uuid(int64(n)) != key {
		return math.MinInt64
	}
	return int64(n)
}

func (a *audit) isWallet(number int64) bool { return 0 <= number && number < int64(len(a.wallets)) }

func (a *audit) readWallets(ctx context.Context, db app.DB, within keyRange) error {
	return db.Scan(ctx, "SELECT id, owner, balance, overdraft, postings FROM wallets WHERE "+within("id"), nil, func(r app.Row) {
		number := numberOf(r.Text(0))
		if !a.isWallet(number) || r.Text(1) != owner(number) || r.Cents(3) != 0 {
			a.report(clauseWallets, "%q was never loaded", r)
			return
		}
		w := &a.wallets[number]
		w.found, w.balance, w.postings, w.lowest = true, r.Cents(2), r.Int(4), openingBalance(number)
	})
}

func (a *audit) readPayments(ctx context.Context, db app.DB, within keyRange) error {
	bookings, err := app.Collect(ctx, db, "SELECT id, payer, payee, idempotency_key, amount FROM payments WHERE "+within("id"), func(r app.Row) booking {
		return booking{id: numberOf(r.Text(0)), payer: numberOf(r.Text(1)), payee: numberOf(r.Text(2)), key: r.Text(3), amount: r.Cents(4)}
	})
	if err != nil {
		return err
	}
	sql := "SELECT payment, leg, wallet, place, amount, balance_after FROM postings WHERE " + within("payment") + " ORDER BY payment, leg"
	postings, err := app.Collect(ctx, db, sql, func(r app.Row) posting {
		return posting{numberOf(r.Text(0)), r.Int(1), numberOf(r.Text(2)), r.Int(3), r.Cents(4), r.Cents(5)}
	})
	if err != nil {
		return err
	}
	byPayment := make(map[int64][]posting, len(bookings))
	for _, p := range postings {
		byPayment[p.payment] = append(byPayment[p.payment], p)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, b := range bookings {
		b.postings = byPayment[b.id]
		delete(byPayment, b.id)
		a.addBooking(b)
	}
	for id := range byPayment {
		a.report(clauseEntry, "payment %d has postings and no row", id)
	}
	return nil
}

func (a *audit) addBooking(b booking) {
	a.payments++
	if len(b.postings) != legCount {
		a.report(clauseEntry, "payment %d has %d postings", b.id, len(b.postings))
		return
	}
	p := payment{b.id, [...]int64{b.payer, b.payee, b.postings[2].wallet}, b.amount}
	var balances [legCount]int64
	for leg, amount := range p.legs() {
		o := b.postings[leg]
		if o.leg != int64(leg) || o.wallet != p.wallets[leg] || !a.isWallet(o.wallet) || o.amount != amount {
			a.report(clauseEntry, "payment %d of %v from %d to %d has the posting %+v", b.id, b.amount, b.payer, b.payee, o)
			return
		}
		w := &a.wallets[o.wallet]
		w.chain.Add(o.place, int64(o.amount), int64(o.after))
		w.lowest, balances[leg] = min(w.lowest, o.after), int64(o.after)
		a.digest += app.Hash(b.id, o.wallet, o.place, int64(o.after))
	}
	a.wallets[b.payer].paid++

	receipt, stray := a.receipts.Match(b.id)
	facts := p.facts()
	if receipt != nil && (!receipt.InDoubt || receipt.Facts[factBalances] != 0) {
		facts[factBalances] = app.Hash(balances[:]...)
	}
	switch {
	case b.id < 0 || b.key != idempotencyKey(b.id):
		a.report(clauseRequests, "payment %d is a repetition, or has the key %q of another", b.id, b.key)
	case stray:
		a.report(clauseRequests, "payment %d failed, but has a row", b.id)
	case receipt != nil && receipt.Facts != facts:
		a.report(clauseRequests, "payment %d is booked as %v, but its client knows it as %v", b.id, facts, receipt.Facts)
	}
}

func (a *audit) checkWallets() {
	for i := range a.wallets {
		switch w := &a.wallets[i]; {
		case !w.found:
			a.report(clauseWallets, "wallet %d is missing", i)
		case w.lowest < 0:
			a.report(clauseGuard, "wallet %d has had %v", i, w.lowest)
		case !w.chain.Leads(int64(openingBalance(int64(i))), int64(w.balance), w.postings):
			a.report(clauseChain, "the postings of wallet %d do not lead to its balance of %v in %d steps", i, w.balance, w.postings)
		}
	}
}

// checkRowless checks the acknowledged requests that booked nothing, and counts those that were declined.
func (a *audit) checkRowless() (declines int) {
	for r := range a.receipts.Rowless {
		payer, amount := r.Facts[factPayer], app.Cents(r.Facts[factAmount])
		if r.Facts[factDeclined] == 0 {
			a.report(clauseRequests, "payment %d was acknowledged, but is not booked", r.ID)
			continue
		}
		if declines++; !a.isWallet(payer) || a.wallets[payer].lowest >= amount {
			a.report(clauseGuard, "payment %d of %v was declined, though wallet %d never had less", r.ID, amount, payer)
		}
	}
	return declines
}

// checkIndexes compares what the secondary indexes give for one wallet with what the tables gave. The samples are
// the quietest merchants, and customers.
func (a *audit) checkIndexes(ctx context.Context, db app.DB, sample int) error {
	number := int64(firstCustomer - indexSamples/2 + sample)
	sql := fmt.Sprintf("SELECT (SELECT count(*) FROM postings WHERE wallet = '%s'), (SELECT count(*) FROM payments WHERE payer = '%[1]s')", uuid(number))
	return db.Scan(ctx, sql, nil, func(r app.Row) {
		if w := &a.wallets[number]; r.Int(0) != w.postings || r.Int(1) != w.paid {
			a.report(clauseIndexes, "wallet %d has %d postings and %d payments, but looking them up gives %q", number, w.postings, w.paid, r)
		}
	})
}
