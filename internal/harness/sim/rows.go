package sim

import (
	"bytes"
	"math/rand/v2"

	"tidewater/internal/adjudicator"
	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/clock"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/verify"
)

// rowLimits returns those of a process's table of rows. In a drawn run most are so small that they evict, and that their filters fill up.
func (p *process) rowLimits() adjudicator.RowLimits {
	if p.rows != (adjudicator.RowLimits{}) {
		return p.rows
	}
	random := rand.New(rand.NewPCG(uint64(p.board.Self.Boot), 0))
	return adjudicator.RowLimits{
		Bytes:    oneOf(random, rowtable.MinBytes, rowtable.MinBytes, 4*rowtable.MinBytes, 64<<10),
		PageRows: oneOf(random, 2, 64, 64, 64, 2048, 2048), SampleOneIn: oneOf(random, 1, 3, 17),
		SweptKeys: oneOf(random, 1, 1, 16<<10),
	}
}

// verifyPace has pages of a few rows, and passes that are short enough to meet a run's faults.
func (p *process) verifyPace() verify.Pace {
	random := rand.New(rand.NewPCG(uint64(p.board.Self.Boot), 1))
	pace := verify.Pace{PageBytes: oneOf(random, 256, 2048, 1<<20, 1<<20), Rest: 100 * ms, Patience: oneOf(random, 0, 1000*ms), ShareEvery: 300 * ms}
	if p.verifies {
		pace.Pause = 10 * ms
	}
	return pace
}

// logged has every write that an adjudicator has accepted, by key.
type logged struct {
	keys     []keys.Key
	versions map[string][]loggedVersion
	// read is how many of the record's accepted commits it has.
	read int
}

type loggedVersion struct {
	version
	epoch cluster.EpochNumber
}

func (l *logged) catchUp(commits []accepted) {
	if l.versions == nil {
		l.versions = map[string][]loggedVersion{}
	}
	for _, c := range commits[min(l.read, len(commits)):] {
		for _, w := range c.Writes {
			if l.versions[string(w.Key)] == nil {
				l.keys = append(l.keys, w.Key)
			}
			l.versions[string(w.Key)] = append(l.versions[string(w.Key)], loggedVersion{version{c.Timestamp, w.Value}, c.epoch})
		}
	}
	l.read = len(commits)
}

// valueInLog returns a key's value at a timestamp of an epoch, whose commits up to there may yet become void.
func (r *record) valueInLog(key keys.Key, epoch cluster.EpochNumber, at clock.Timestamp) []byte {
	var newest version
	for _, v := range r.logged.versions[string(key)] {
		if newest.at < v.at && v.at <= at && (v.epoch == epoch || v.epoch < epoch && v.at <= r.cut(v.epoch)) {
			newest = v.version
		}
	}
	return newest.value
}

// checkRows compares what a process's table of rows and its filters say with the logs, for the next few keys that were ever written [R12].
func (p *process) checkRows() {
	const keysAtOnce = 24
	r := &p.record
	r.logged.catchUp(r.accepted)
	for range min(len(r.logged.keys), keysAtOnce) {
		p.rowsChecked++
		key := r.logged.keys[p.rowsChecked%len(r.logged.keys)]
		row, epoch, known := p.cores.Adjudicator.Believes(key)
		if !known || p.offRecord || r.logged.versions[string(keys.Dropped(key.Table()))] != nil {
			continue
		}
		if want := r.valueInLog(key, epoch, row.Version); !bytes.Equal(row.Value, want) || (row.Value == nil) != (want == nil) {
			p.fail("rows", "the table of rows at %s has %x for %x at %s of epoch %d, where the logs have %x", p.id, row.Value, key, stamp(row.Version), epoch, want)
		}
	}
}
