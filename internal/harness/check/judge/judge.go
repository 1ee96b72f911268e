// Package judge checks a recorded history against each promise of the contract.
//
// It does no I/O. Isolation and freshness are judged from the lists' contents and the checker's own
// clock alone; the database's timestamps are then judged against that, as claims.
package judge

import (
	"fmt"
	"slices"

	"tidewater/internal/harness/check/history"
)

// examplesKept bounds the report, since one bug can break a promise a million times.
const examplesKept = 5

// Finding is all the evidence against one promise.
type Finding struct {
	Count    int
	Examples []string
	// Slow counts the cases that a busy machine can cause, by being slow or by making a node seem lost.
	Slow int
}

// Verdict is the result of judging a history.
type Verdict struct {
	// Broken has an entry for each promise that was broken.
	Broken map[history.Promise]*Finding
	// Commits counts the acknowledged transactions that wrote.
	Commits int
}

// Judge checks h against every promise.
func Judge(h *history.History) *Verdict {
	j := &judge{h: h, verdict: &Verdict{Broken: map[history.Promise]*Finding{}}}
	for _, v := range h.Noticed {
		if v.Promise == history.Pause {
			j.brokeBySlowness(v.Promise, "%s", v.Detail)
		} else {
			j.broke(v.Promise, "%s", v.Detail)
		}
	}
	j.checkAnswers()
	j.checkRefusals()
	j.checkDrag()
	j.checkClockFalls()
	j.checkPauses()
	j.checkProgress()
	j.checkHarm()
	j.checkLocks()
	if len(h.Final) == 0 {
		j.broke(history.Recovery, "the final rows could not be read, so no promise about data was judged")
		return j.verdict
	}
	j.index()
	j.checkNames()
	j.checkSites()
	j.checkWrites()
	j.checkReads()
	j.checkFreshness()
	j.checkCycles()
	if !h.NoFeed {
		j.checkOrder()
	}
	return j.verdict
}

type judge struct {
	h       *history.History
	verdict *Verdict
	rows    map[history.Key]*row
	// fates is indexed by transaction id.
	fates []fate
	// named holds the transaction that committed under each name.
	named map[string]*history.Txn
}

// row is a list's whole life. Version v is its first v elements, and writers[v-1] made it.
type row struct {
	writers []history.TxnID
	digests []history.Digest
	// known[v-1] is the first instant when version v or a later one was acknowledged or freshly read.
	known []history.Time
}

// fate is what became of a transaction, whatever its client was told.
type fate struct {
	appends int          // how many of the final lists hold its id
	acked   history.Time // when a client first learned that it had committed, or Never
	commit  *history.Commit
}

func (j *judge) broke(promise history.Promise, format string, args ...any) {
	finding := j.verdict.Broken[promise]
	if finding == nil {
		finding = &Finding{}
		j.verdict.Broken[promise] = finding
	}
	finding.Count++
	if len(finding.Examples) < examplesKept {
		finding.Examples = append(finding.Examples, fmt.Sprintf(format, args...))
	}
}

// brokeBySlowness is broke for a case that is counted in Finding.Slow.
func (j *judge) brokeBySlowness(promise history.Promise, format string, args ...any) {
	j.broke(promise, format, args...)
	j.verdict.Broken[promise].Slow++
}

// txn returns nil for an id that no client used.
func (j *judge) txn(id history.TxnID) *history.Txn {
	if id < 1 || int(id) > len(j.h.Txns) {
		return nil
	}
	return &j.h.Txns[id-1]
}

func (j *judge) txns(yield func(*history.Txn) bool) {
	for i := range j.h.Txns {
		if !yield(&j.h.Txns[i]) {
			return
		}
	}
}

// index builds rows and fates from the first site's final lists. A list is cut at an element that
// no client wrote there, so that the other checks may trust every writer to exist.
func (j *judge) index() {
	j.fates = make([]fate, len(j.h.Txns)+1)
	for t := range j.txns {
		j.fates[t.ID].acked = history.Never
		if t.Result == history.OK {
			j.fates[t.ID].acked = t.End
		}
	}
	j.rows = make(map[history.Key]*row, len(j.h.Final[0].Lists))
	for key, list := range j.h.Final[0].Lists {
		r := &row{}
		var digest history.Digest
		for _, id := range list {
			t := j.txn(id)
			if t == nil || !slices.ContainsFunc(t.Writes, func(w history.Write) bool { return w.Key == key }) {
				j.broke(history.Atomic, "%v ends as %v, but %v did not append to it, or rolled that back", key, list, id)
				break
			}
			if slices.Contains(r.writers, id) {
				j.broke(history.Atomic, "%v was applied twice: %v ends as %v", t, key, list)
			} else {
				j.fates[id].appends++
			}
			digest = digest.Add(id)
			r.writers, r.digests = append(r.writers, id), append(r.digests, digest)
		}
		j.rows[key] = r
	}
}

// writers returns the writers of key in order.
func (j *judge) writers(key history.Key) []history.TxnID {
	if r := j.rows[key]; r != nil {
		return r.writers
	}
	return nil
}

// version returns the version of key that id made, or 0.
func (j *judge) version(key history.Key, id history.TxnID) int32 {
	return int32(slices.Index(j.writers(key), id) + 1)
}

// possible reports whether the read matches a version that the row really had.
func (j *judge) possible(r history.Read) bool {
	if r.Min > r.Max || int(r.Min) > len(j.writers(r.Key)) {
		return false
	}
	return r.Last == 0 || j.rows[r.Key].digests[r.Min-1] == r.Digest
}

// seen returns the latest writer that the read is known to have seen, or 0.
func (j *judge) seen(r history.Read) history.TxnID {
	if r.Min == 0 || !j.possible(r) {
		return 0
	}
	return j.writers(r.Key)[r.Min-1]
}

// missed returns the first writer, other than the reader, that the read is known not to have seen, or 0.
func (j *judge) missed(reader *history.Txn, r history.Read) history.TxnID {
	writers := j.writers(r.Key)
	if !j.possible(r) || int(r.Max) >= len(writers) || writers[r.Max] == reader.ID {
		return 0
	}
	return writers[r.Max]
}

// validated reports whether t could commit only if nothing overwrote this read in the meantime.
func (j *judge) validated(t *history.Txn, r history.Read) bool {
	wrote := j.fates[t.ID].appends > 0
	if r.Locked {
		return wrote || t.Result == history.OK
	}
	return wrote && t.Level == history.Serializable
}
