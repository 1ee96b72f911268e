package workload

import (
	"context"
	"errors"

	"tidewater/internal/harness/workload/payout"
)

// accountsPerScan is the number of accounts that one query reads.
const accountsPerScan = 100_000

type cardRow struct{ id, balance, rides, inspections int64 }

type accountRow struct{ id, balance int64 }

func opOfKind(kind []byte) op {
	for o := opTap; o.movesMoney(); o++ {
		if string(kind) == statements[o].Name {
			return o
		}
	}
	return opCount
}

// collect returns the rows of a query, each made by decode.
func collect[T any](ctx context.Context, s *session, sql string, decode func(row [][]byte) T) (rows []T, err error) {
	err = s.query(ctx, sql, func() { rows = rows[:0] }, func(row [][]byte) { rows = append(rows, decode(row)) })
	return rows, err
}

// read audits each load, and then Ferrolink.
func (a *siteAudit) read(ctx context.Context, from source, scans int) error {
	for _, load := range a.loads {
		summary, err := load.read(ctx, from, scans, &a.findings)
		if err != nil {
			return err
		}
		a.summaries = append(a.summaries, summary)
	}
	if a.data == (Dataset{}) {
		return nil
	}
	if a.data.Aged {
		if err := a.findShed(ctx, from); err != nil {
			return err
		}
	}
	return a.readFerrolink(ctx, from, scans)
}

// readFerrolink feeds the audit all of a site's rows, a range of keys at a time, and finishes it.
func (a *siteAudit) readFerrolink(ctx context.Context, from source, scans int) error {
	accounts := spans{1, 2}
	for id := int64(accountsPerScan); id < a.data.accounts(); id += accountsPerScan {
		accounts = append(accounts, id)
	}
	accounts = append(accounts, a.data.accounts()+1)

	before, err := digestAccounts(ctx, from)
	if err != nil {
		return err
	}
	err = inParallel(ctx, from, scans, 1+accounts.count()+a.spans.count(), func(ctx context.Context, s *session, job int) error {
		switch {
		case job == 0:
			return errors.Join(a.readHotRow(ctx, s), a.readPayouts(ctx, s))
		case job <= accounts.count():
			return a.readAccounts(ctx, s, accounts.where("id", job-1))
		}
		return a.readSpan(ctx, s, job-1-accounts.count())
	})
	if err != nil {
		return err
	}
	after, err := digestAccounts(ctx, from)
	if err != nil {
		return err
	}
	if after != before {
		// If the reads share no snapshot, one late commit would look just like a lost update.
		a.add(clauseSites, "its accounts were written during the audit, so its other findings may be false")
	}
	a.finish()
	return nil
}

// digestAccounts returns a sum that changes with any account's balance.
func digestAccounts(ctx context.Context, from source) (digest sum, err error) {
	s := from.session()
	defer s.close()
	parts, err := collect(ctx, s, "SELECT id, balance::bigint FROM accounts", func(row [][]byte) sum {
		return perCard(integer(row[0]), integer(row[1]))
	})
	for _, part := range parts {
		digest.add(part)
	}
	return digest, err
}

func (a *siteAudit) readHotRow(ctx context.Context, s *session) error {
	draws, level, err := readTank(ctx, s)
	if err != nil && sqlState(err) != undefinedTable {
		return err
	}
	checkTank(draws, level, a.records, &a.findings)
	return nil
}

func (a *siteAudit) readPayouts(ctx context.Context, s *session) error {
	payouts, err := payout.Read(ctx, database{session: s})
	if err != nil && sqlState(err) != undefinedTable {
		return err
	}
	a.addPayouts(payouts)
	return nil
}

func (a *siteAudit) readAccounts(ctx context.Context, s *session, where string) error {
	rows, err := collect(ctx, s, "SELECT id, balance::bigint FROM accounts WHERE "+where, func(row [][]byte) accountRow {
		return accountRow{integer(row[0]), integer(row[1])}
	})
	if err == nil {
		a.addAccounts(rows)
	}
	return err
}

func (a *siteAudit) readSpan(ctx context.Context, s *session, span int) error {
	sql := "SELECT id, balance, rides, inspections FROM cards WHERE " + a.spans.where("id", span)
	cards, err := collect(ctx, s, sql, func(row [][]byte) cardRow {
		return cardRow{integer(row[0]), integer(row[1]), integer(row[2]), integer(row[3])}
	})
	if err != nil {
		return err
	}
	var entries []entry
	where := a.spans.where("card_id", span)
	if a.data.PastEntries > 0 {
		if err := a.readPast(ctx, s, span); err != nil {
			return err
		}
		where += " AND request_id >= 0"
	}
	for _, table := range append([]string{"entries"}, a.detached...) {
		more, err := collect(ctx, s, "SELECT "+entryColumns+" FROM "+table+" WHERE "+where, entryOfRow)
		if err != nil {
			return err
		}
		entries = append(more, entries...)
	}
	kept := len(entries)
	for _, file := range a.exports {
		if entries, err = appendExported(entries, file, a.spans, span); err != nil {
			return err
		}
	}
	a.exported.Add(int64(len(entries) - kept))
	a.addSpan(span, cards, entries)
	return nil
}

const entryColumns = "card_id, request_id, kind, amount, counterparty, balance_after"

func entryOfRow(row [][]byte) entry {
	request, valid := requestOf(row[1])
	kind := opOfKind(row[2])
	if !valid {
		kind = opCount
	}
	return entry{integer(row[0]), request, kind, integer(row[3]), integer(row[4]), integer(row[5])}
}
