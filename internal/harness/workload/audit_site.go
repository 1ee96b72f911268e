package workload

import (
	"sync"
	"sync/atomic"

	"tidewater/internal/harness/workload/payout"
)

// A siteAudit checks one site's rows, which it is given in any order, and from many goroutines.
type siteAudit struct {
	*expectation
	findings
	// detached are the tables and exports the files that have an aged run's other entries. exported counts those of the files.
	detached, exports []string
	exported          atomic.Int64

	mu sync.Mutex
	// cardGaps and accountGaps hold each balance, less its opening and its entries. All must end at 0.
	// Cards are too many to list, so those that are at 0 are left out. Only a transfer from another span leaves a gap for a while.
	cardGaps    map[int64]int64
	accountGaps []int64
	accountRows int64
	// moneyGap is all the money, less what was loaded and what storms added, plus what was paid out.
	moneyGap int64
	// earlier holds what the entries of earlier runs did to each span.
	earlier   []sum
	histories map[int64]*history
	// entries and inspections are compared between the sites.
	entries, inspections sum
	answers              int64
	// summaries says what was checked of each load.
	summaries []string
}

func newSiteAudit(site string, e *expectation) *siteAudit {
	return &siteAudit{
		expectation: e, findings: findings{site: site},
		cardGaps: map[int64]int64{}, accountGaps: make([]int64, e.data.accounts()+1),
		earlier: make([]sum, e.spans.count()), histories: map[int64]*history{},
	}
}

func (a *siteAudit) addAccounts(rows []accountRow) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, row := range rows {
		if row.id < 1 || row.id > a.data.accounts() {
			a.add(clauseBalances, "there is an account %d, which was never loaded", row.id)
			continue
		}
		a.accountRows++
		a.accountGaps[row.id] += row.balance
		a.moneyGap += row.balance
	}
}

// addPayouts books money that has left the accounts.
func (a *siteAudit) addPayouts(payouts []payout.Payout) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, p := range payouts {
		for _, id := range p.Accounts {
			if id < 1 || id > a.data.accounts() {
				a.add(clauseBalances, "payout %d is from account %d, which was never loaded", p.ID, id)
				continue
			}
			a.accountGaps[id] += p.Amount
			a.moneyGap += p.Amount
		}
	}
}

// cardCounts is what one card's rows add up to.
type cardCounts struct{ rows, taps, halfPrice, gap int64 }

// addSpan takes all the cards of a span, and all their entries.
func (a *siteAudit) addSpan(span int, cards []cardRow, entries []entry) {
	first, end := a.spans[span], a.spans[span+1]
	counts := make([]cardCounts, end-first)
	var all, acknowledged, inspections sum
	sound := entries[:0]
	for _, e := range entries {
		if e.Card < first || e.Card >= end || !a.data.allows(e) {
			a.add(clauseEntries, "no request could have made %+v", e)
			continue
		}
		sound = append(sound, e)
		counts[e.Card-first].gap -= e.Amount
		if e.Op == opTap {
			a.countTap(e, &counts[e.Card-first])
		}
		one := sum{1, e.hash()}
		all.add(one)
		if terms, doubted := a.doubts[e.Request]; doubted && terms == e.terms() {
			continue
		}
		if a.tags[tagOf(e.Request)] {
			acknowledged.add(one)
		}
	}

	loaded := cards[:0]
	for _, c := range cards {
		if c.id < first || c.id >= end {
			a.add(clauseBalances, "there is a card %d, which was never loaded", c.id)
			continue
		}
		loaded = append(loaded, c)
		n := &counts[c.id-first]
		n.rows++
		inspections.add(perCard(c.id, c.inspections))
		if c.rides != n.taps {
			a.add(clauseRides, "card %d shows %d rides but has %d taps", c.id, c.rides, n.taps)
		}
		if n.halfPrice != n.taps/10 {
			a.add(clausePrices, "card %d paid half price for %d of %d rides", c.id, n.halfPrice, n.taps)
		}
	}
	for i, n := range counts {
		if n.rows != 1 {
			a.add(clauseBalances, "card %d has %d rows", first+int64(i), n.rows)
		}
	}
	if len(a.listings) > 0 {
		a.checkListings(first, end, sound)
	}
	if a.recorded() {
		a.compareSpan(span, acknowledged, inspections)
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	a.entries.add(all)
	a.inspections.add(inspections)
	for _, c := range loaded {
		gain := c.balance - openingBalance(c.id)
		counts[c.id-first].gap += gain
		a.moneyGap += gain
	}
	for i, n := range counts {
		if n.gap != 0 {
			a.addCardGap(first+int64(i), n.gap)
		}
	}
	for _, e := range sound {
		a.post(span, e)
	}
}

func (a *siteAudit) addCardGap(card, gap int64) {
	if a.cardGaps[card] += gap; a.cardGaps[card] == 0 {
		delete(a.cardGaps, card)
	}
}

// allows reports whether an entry has a kind, a sign and a counterparty that go together.
func (d Dataset) allows(e entry) bool {
	switch e.Op {
	case opTap:
		return e.Counterparty >= 1 && e.Counterparty <= d.FareAccounts
	case opTopUp:
		return e.Amount > 0 && e.Counterparty >= 0 && e.Counterparty <= d.accounts()
	case opTransfer:
		return e.Amount < 0 && e.Counterparty >= 1 && e.Counterparty <= d.Cards
	}
	return false
}

func (a *siteAudit) countTap(e entry, n *cardCounts) {
	n.taps++
	if price := fullPrice(e.Counterparty); -e.Amount == price/2 {
		n.halfPrice++
	} else if -e.Amount != price {
		a.add(clausePrices, "card %d paid %d in request %d, at a gate whose price is %d", e.Card, -e.Amount, e.Request, price)
	}
}

// compareSpan checks a span against what the run's clients were told.
func (a *siteAudit) compareSpan(span int, entries, inspections sum) {
	want, cards := a.sums[span], a.spans.describe(span)
	if entries.Count != want.Entries.Count {
		a.add(clauseEntries, "%s have %d entries of this run, but %d were acknowledged", cards, entries.Count, want.Entries.Count)
	} else if entries != want.Entries {
		a.add(clauseEntries, "the %d entries of %s are not what their clients asked for and were told", entries.Count, cards)
	}

	want.Inspections.add(a.openings[span].Inspections)
	if extra := inspections.Count - want.Inspections.Count; extra < 0 || extra > want.DoubtedInspections {
		a.add(clauseInspections, "%s show %d inspections, not %d with up to %d more in doubt",
			cards, inspections.Count, want.Inspections.Count, want.DoubtedInspections)
	} else if extra == 0 && inspections != want.Inspections {
		a.add(clauseInspections, "the inspections of %s are on the wrong cards", cards)
	}
}

// post books both sides of an entry, but for its own card's gap.
func (a *siteAudit) post(span int, e entry) {
	a.postToCard(span, e.Card, e.Amount, e)
	switch {
	case e.Op == opTransfer:
		a.addCardGap(e.Counterparty, e.Amount)
		a.postToCard(a.spans.of(e.Counterparty), e.Counterparty, -e.Amount, e)
	case e.Counterparty == 0:
		a.moneyGap -= e.Amount
	default:
		a.accountGaps[e.Counterparty] += e.Amount
	}
}

func (a *siteAudit) postToCard(span int, card, amount int64, e entry) {
	ours := a.tags[tagOf(e.Request)]
	if !ours {
		a.earlier[span].add(perCard(card, amount))
	}
	if !a.sampled(card) {
		return
	}
	h := a.historyOf(card)
	c := change{amount: amount, after: e.BalanceAfter, told: card == e.Card}
	if e.Op == opTap {
		c.rides, c.halfPrice = 1, -amount != fullPrice(e.Counterparty)
	}
	if ran, known := a.ran[a.timeless(e.Request)]; known {
		c.interval = ran
		h.changes = append(h.changes, c)
	} else {
		h.opening.add(c.state(), 1)
	}
}

func (a *siteAudit) historyOf(card int64) *history {
	h := a.histories[card]
	if h == nil {
		h = &history{card: card, slack: a.slack, opening: state{balance: openingBalance(card)}}
		a.histories[card] = h
	}
	return h
}

// finish makes the checks that need every row.
func (a *siteAudit) finish() {
	if a.moneyGap != 0 {
		a.add(clauseMoney, "cards and accounts sum to %+d from what they opened with", a.moneyGap)
	}
	if a.accountRows != a.data.accounts() {
		a.add(clauseBalances, "there are %d accounts, not %d", a.accountRows, a.data.accounts())
	}
	accountGaps := map[int64]int64{}
	for id, gap := range a.accountGaps {
		accountGaps[int64(id)] = gap
	}
	for name, gaps := range map[string]map[int64]int64{"card": a.cardGaps, "account": accountGaps} {
		for id, gap := range gaps {
			if gap != 0 {
				a.add(clauseBalances, "%s %d is %+d from its opening plus its entries", name, id, gap)
			}
		}
	}
	for span, o := range a.openings {
		if a.earlier[span] != o.Gains {
			a.add(clauseEntries, "the entries that this run did not make do not give the balances that %s had before it;"+
				" was there other traffic since it began?", a.spans.describe(span))
		}
	}
	for card := range a.sightings {
		a.historyOf(card)
	}
	for card, h := range a.histories {
		a.answers += h.check(a.sightings[card], &a.findings)
	}
}
