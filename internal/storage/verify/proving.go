package verify

import (
	"time"

	"tidewater/internal/base/cluster"
	"tidewater/internal/base/keys"
	"tidewater/internal/storage/store"
)

// proving is a node's own comparison of the buckets that it has copied, at the pace of the one in the background.
// Its store becomes a witness for those in which all copies answer, and no row is in dispute.
type proving struct {
	// rows are what is left of a run of buckets, which are those in open until they are passed or spoiled.
	rows store.Range
	open keys.Set
	// copies is the store's count of those when the run began.
	copies int
	// tried are the buckets of this round's runs. Those that stay unproven are tried again after a rest.
	tried    keys.Set
	stepping bool
	due      time.Duration
}

func (v *Verifier) readable() keys.Set {
	status := v.store.Status()
	return status.Complete.Union(status.Salvage)
}

func (v *Verifier) tendProving(view *cluster.View, now time.Duration) {
	s := &v.proving
	if v.pace.Pause == 0 || s.stepping || now < s.due || view.Trouble != "" || v.store.Unproven().Empty() {
		return
	}
	if v.store.Status().Complete != v.store.Held() {
		return // It is still copying.
	}
	if s.copies != v.store.Copies() {
		*s = proving{copies: v.store.Copies()}
	}
	if s.open.Empty() && !s.beginRun(v.store.Unproven()) {
		s.tried, s.due = keys.Set{}, now+v.pace.Rest
		return
	}
	s.stepping = true
	p := &pass{Verifier: v, position: position{rows: s.rows}, at: v.store.Frontier(), report: new(Report)}
	p.step(func() { v.endProvingStep(p, now) })
}

// beginRun takes the first buckets in a row that this round has yet to try, and reports whether there are any.
func (s *proving) beginRun(unproven keys.Set) bool {
	var first keys.Bucket
	for bucket := range unproven.Without(s.tried).Each() {
		if s.open.Empty() {
			first = bucket
		} else if !s.open.Has(bucket - 1) {
			break
		}
		s.open.Add(bucket)
		s.rows = store.RangeOfBuckets(first, bucket)
	}
	s.tried = s.tried.Union(s.open)
	return !s.open.Empty()
}

func (v *Verifier) endProvingStep(p *pass, began time.Duration) {
	s, now := &v.proving, v.env.Now()
	var reached, passed keys.Set
	for bucket := range s.open.Each() {
		if p.rows.Empty() || bucket <= p.rows.From.Bucket() {
			reached.Add(bucket)
		}
		if p.rows.Empty() || bucket < p.rows.From.Bucket() {
			passed.Add(bucket)
		}
	}
	missed := len(p.report.Unreached) > 0
	if s.open = s.open.Without(p.disputed); missed || s.copies != v.store.Copies() {
		s.open = s.open.Without(reached)
	}
	v.store.Prove(passed.Intersect(s.open))
	s.rows, s.open, s.stepping, s.due = p.rows, s.open.Without(passed), false, now+v.pauseAfter(now-began, p.report, missed)
}
