package workload

import (
	"fmt"
	"math"
	"time"
)

// A Fault is something that was done to the cluster during a run.
type Fault struct {
	Name string `json:"name"`
	// At is since the run's start.
	At time.Duration `json:"at_ns"`
}

// A Recovery covers the seconds from a fault to the next, or to the end of the measured time.
type Recovery struct {
	Fault
	// Pause is by the fourth rule of measurement. WorstP99 is of the worst site in the worst second.
	Pause    Millis `json:"pause_ms"`
	WorstP99 Millis `json:"worst_p99_ms"`
	// WorstSite and WorstSecond say which, as a Second's At does.
	WorstSite   string `json:"worst_site"`
	WorstSecond int    `json:"worst_second"`
	// Held and OnTarget are by the seventh.
	Held     Again `json:"held"`
	OnTarget Again `json:"on_target"`
}

// Again says when a load had regained a grade for good.
type Again struct {
	// After is the time from the fault to the end of the last second that missed the grade, or 0 if none did.
	After float64 `json:"after_s"`
	// Never says that this second was the last of all.
	Never bool `json:"never,omitempty"`
}

func (a Again) String() string {
	switch {
	case a.Never:
		return "not again"
	case a.After == 0:
		return "throughout"
	}
	return fmt.Sprintf("again after %.0f s", math.Ceil(a.After))
}

func (a *Again) note(met bool, since time.Duration) {
	if a.Never = !met; !met {
		a.After = since.Seconds()
	}
}

// JudgeFaults fills in the recoveries from some faults, which must be in order.
func (r *Result) JudgeFaults(faults []Fault) {
	r.Recoveries = nil
	for i, fault := range faults {
		recovery := Recovery{Fault: fault}
		for _, s := range r.Series {
			end := time.Duration(s.At) * time.Second
			if end <= fault.At || i+1 < len(faults) && end > faults[i+1].At {
				continue
			}
			recovery.Pause = max(recovery.Pause, s.Pause)
			for j, site := range s.Sites {
				if site.P99 > recovery.WorstP99 {
					recovery.WorstP99, recovery.WorstSite, recovery.WorstSecond = site.P99, Sites[j], s.At
				}
			}
			// The seconds after the measured time have only stragglers, which can show a miss but no recovery.
			held, onTarget := s.grades(r.Plan.RTT)
			if r.measured(s) || !held && s.requests() > 0 {
				recovery.Held.note(held, end-fault.At)
				recovery.OnTarget.note(onTarget, end-fault.At)
			}
		}
		r.Recoveries = append(r.Recoveries, recovery)
	}
}

func (s Second) requests() (n int64) {
	for _, site := range s.Sites {
		n += site.Count
	}
	return n
}

// grades applies the third rule of measurement to one second's requests.
func (s Second) grades(rtt RTT) (held, onTarget bool) {
	var failed int64
	held, onTarget = true, true
	for i, site := range s.Sites {
		failed += site.Failed
		held = held && site.P99 < millis(GateTime)
		onTarget = onTarget && site.P99 <= millis(s.floor(rtt, i)+TargetMargin) && site.P999 < millis(GateTime)
	}
	held = held && ratio(s.requests()-failed, s.requests()) >= leastSuccess
	return held, held && onTarget
}

// floor is a site's in this second. Another site that answered nobody is taken to be away.
func (s Second) floor(rtt RTT, site int) time.Duration {
	next, previous := (site+1)%siteCount, (site+siteCount-1)%siteCount
	switch nextAway, previousAway := s.Sites[next].Count == 0, s.Sites[previous].Count == 0; {
	case nextAway && !previousAway:
		return rtt[previous]
	case previousAway && !nextAway:
		return rtt[site]
	}
	return rtt.Floor(site)
}

func (r *Result) describeRecoveries(line lineWriter) {
	for _, f := range r.Recoveries {
		line("fault", "at %.0f s, %s: pause %v ms, worst p99 %v ms (%s, at %d s); held %v; on target %v",
			f.At.Seconds(), f.Name, f.Pause, f.WorstP99, f.WorstSite, f.WorstSecond, f.Held, f.OnTarget)
	}
}
