package workload

import (
	"cmp"
	"compress/gzip"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"time"
)

// A Record is all that one process of a run sent, was told and measured. For Ferrolink, its size goes with the
// sampled cards and the seconds, not with the requests.
type Record struct {
	Plan    Plan
	Dataset Dataset
	// Part and Site are as in RunOptions.
	Part int
	Site string
	// Start is by this process's own wall clock. All else is timed from it by the monotonic one.
	Start time.Time
	// SharedClock says that all the run's processes were on one machine.
	SharedClock bool
	// Measured is the time after the warm-up for which requests were sent.
	Measured time.Duration

	// The tag of an aged run rises with each period, up to LastTag.
	Tag, LastTag uint32
	Shedding     *Shedding
	Openings     map[int]opening
	Ledger       ledger
	Draws        Draws
	// Loads goes by the plan's.
	Loads []LoadRecord

	Figures      [siteCount]siteFigures
	Nodes        []NodeResult
	Servers      []ServerUsage
	GeneratorCPU time.Duration
}

const recordFormat = "tidewater workload record 3"

// Save writes the record to a file.
func (r *Record) Save(path string) error {
	// Differences between neighbours compress to a few bytes for each request.
	packed := *r
	moves := slices.SortedFunc(slices.Values(r.Ledger.Moves), func(a, b move) int { return cmp.Compare(a.Seq, b.Seq) })
	for i := len(moves) - 1; i > 0; i-- {
		moves[i].Seq -= moves[i-1].Seq
		moves[i].Ran.Start -= moves[i-1].Ran.Start
	}
	packed.Ledger.Moves = moves

	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	zip.Comment = recordFormat
	return errors.Join(gob.NewEncoder(zip).Encode(&packed), zip.Close(), file.Close())
}

// LoadRecords reads files that Save wrote.
func LoadRecords(paths ...string) ([]*Record, error) {
	var records []*Record
	for _, path := range paths {
		r, err := loadRecord(path)
		if err != nil {
			return nil, fmt.Errorf("reading the record %s: %w", path, err)
		}
		records = append(records, r)
	}
	return records, nil
}

func loadRecord(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	zip, err := gzip.NewReader(file)
	if err != nil || zip.Comment != recordFormat {
		return nil, errors.New("it was not written by this version of `tidewater workload run --record`")
	}
	r := new(Record)
	if err := gob.NewDecoder(zip).Decode(r); err != nil {
		return nil, err
	}
	for moves, i := r.Ledger.Moves, 1; i < len(moves); i++ {
		moves[i].Seq += moves[i-1].Seq
		moves[i].Ran.Start += moves[i-1].Ran.Start
	}
	_, err = io.Copy(io.Discard, zip) // the checksum comes last
	return r, err
}

// checkWhole makes sure that records are all those of one run, each once.
func checkWhole(records []*Record) error {
	if len(records) == 0 {
		return errors.New("no record was given")
	}
	plan := records[0].Plan
	senders := make([][siteCount]int, plan.Parts)
	for _, r := range records {
		if !reflect.DeepEqual(r.Plan, plan) || r.Dataset != records[0].Dataset {
			return fmt.Errorf("the records are of different runs: %+v and %+v; give those of one", plan, r.Plan)
		}
		for site, name := range Sites {
			if r.Site == "" || r.Site == name {
				senders[r.Part][site]++
			}
		}
	}
	for part, sites := range senders {
		for site, n := range sites {
			if n != 1 {
				return fmt.Errorf("%d records cover part %d/%d at %s; give each of the run's records once",
					n, part+1, plan.Parts, Sites[site])
			}
		}
	}
	return nil
}
