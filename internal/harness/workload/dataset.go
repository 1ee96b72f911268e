package workload

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// Schema holds Ferrolink's tables and functions.
//
//go:embed schema.sql
var Schema string

const (
	fleetCards   = 2000
	fleetBalance = 1_000_000_000
	fareCount    = 12
	maxCards     = 1<<31 - 1
)

// A Dataset gives the sizes of the tables, from which all their opening contents follow.
type Dataset struct {
	Cards            int64 `json:"cards"`
	Gates            int64 `json:"gates"`
	FareAccounts     int64 `json:"fare_accounts"`
	ClearingAccounts int64 `json:"clearing_accounts"`
	// Guarded is as in a Plan.
	Guarded bool `json:"guarded,omitempty"`
	// UUIDs is as in a Plan.
	UUIDs bool `json:"uuids,omitempty"`
	// Aged says that the entries are partitioned.
	Aged bool `json:"aged,omitempty"`
	// PastEntries are those of its Past.
	PastEntries int64 `json:"old_entries,omitempty"`
}

func datasetFor(kind Kind, cards int64) Dataset {
	if kind == Uniform {
		return Dataset{Cards: cards, Gates: 1_000_000, FareAccounts: 1_000_000, ClearingAccounts: 100_000}
	}
	return Dataset{Cards: cards, Gates: 9000, FareAccounts: 3000, ClearingAccounts: 300}
}

func (d Dataset) accounts() int64 { return d.FareAccounts + d.ClearingAccounts }

func (d Dataset) gateAccount(gate int64) int64 { return (gate-1)%d.FareAccounts + 1 }

func openingBalance(card int64) int64 {
	if card <= fleetCards {
		return fleetBalance
	}
	return 100 + card*7919%5000
}

func gateFare(gate int64) int64 { return gate%fareCount + 1 }

func farePrice(fare int64) int64 { return 100 + 20*fare }

// fullPrice is the price at a gate. It may be given the gate's account instead, since gates that
// share an account lie 3,000 apart and so share a fare.
func fullPrice(gate int64) int64 { return farePrice(gateFare(gate)) }

// spans divides the cards into runs of ids. It holds each span's first id, and last the id after
// the last card. Records keep sums for each span, and the audit reads a span at a time.
type spans []int64

// spans are narrow among the busiest fleet cards, so that none collects too many entries to read
// in one query.
func (d Dataset) spans() spans {
	var s spans
	width := min(max(d.Cards/64, 1000), 50_000)
	for id := int64(1); id <= d.Cards; {
		s = append(s, id)
		if id <= fleetCards {
			id += max(1, id/4)
		} else {
			id += width
		}
	}
	return append(s, d.Cards+1)
}

func (s spans) count() int { return len(s) - 1 }

func (s spans) of(card int64) int {
	i, first := slices.BinarySearch(s, card)
	if first {
		return i
	}
	return i - 1
}

// where selects span i. The outer spans are open-ended, so that no stray row goes unread.
func (s spans) where(column string, i int) string {
	switch i {
	case 0:
		return fmt.Sprintf("%s < %d", column, s[1])
	case s.count() - 1:
		return fmt.Sprintf("%s >= %d", column, s[i])
	}
	return fmt.Sprintf("%s >= %d AND %[1]s < %[3]d", column, s[i], s[i+1])
}

func (s spans) describe(i int) string { return fmt.Sprintf("cards %d to %d", s[i], s[i+1]-1) }

var errNotLoaded = errors.New("the database holds no Ferrolink data; load it with `tidewater workload init`")

// findDataset learns what was loaded.
func findDataset(ctx context.Context, s *session) (Dataset, error) {
	cards, err := lastID(ctx, s, "cards")
	if sqlState(err) == undefinedTable || err == nil && cards <= fleetCards {
		return Dataset{}, errNotLoaded
	} else if err != nil {
		return Dataset{}, err
	}
	kind := Peak
	err = s.query(ctx, fmt.Sprintf("SELECT id FROM gates WHERE id = %d", datasetFor(Uniform, cards).Gates),
		nil, func([][]byte) { kind = Uniform })
	if err != nil {
		return Dataset{}, err
	}
	periods, err := findPeriods(ctx, s)
	if err != nil {
		return Dataset{}, err
	}
	data := datasetFor(kind, cards)
	data.Aged = len(periods) > 0
	if data.UUIDs, err = requestsAreUUIDs(ctx, s); err != nil {
		return Dataset{}, err
	}
	if data.PastEntries, err = findPastEntries(ctx, s); err != nil {
		return Dataset{}, err
	}
	data.Guarded, err = accountsAreGuarded(ctx, s)
	return data, err
}

// lastID finds the end of a table's ids by rounds of lookups, since max(id) may scan it whole.
func lastID(ctx context.Context, s *session, table string) (int64, error) {
	const probes = 80
	present, absent := int64(0), int64(maxCards+1)
	for absent-present > 1 {
		step := (absent - present + probes - 1) / probes
		found := present
		err := s.retry(ctx, func(ctx context.Context, c *pgconn.PgConn) error {
			var batch pgconn.Batch
			for id := present + step; id < absent; id += step {
				batch.ExecParams(fmt.Sprintf("SELECT id FROM %s WHERE id = %d", table, id), nil, nil, nil, binaryFormat)
			}
			results, err := c.ExecBatch(ctx, &batch).ReadAll()
			for _, r := range results {
				if len(r.Rows) > 0 {
					found = max(found, integer(r.Rows[0][0]))
				}
			}
			return err
		})
		if err != nil {
			return 0, err
		}
		present, absent = found, min(absent, found+step)
	}
	return present, nil
}
