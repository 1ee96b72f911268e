package budget

import "testing"

func TestWorkTakesWhatCommitsLeaveDownToAFloor(t *testing.T) {
	var b Budget
	for _, c := range []struct {
		why     string
		work    []Work
		late    bool
		reviews int
		want    float64
	}{
		{"an idle node saves nothing up", nil, false, 100, LeastShare},
		{"work begins slowly", []Work{Copies}, false, 3, 0.5},
		{"it reaches its full speed", []Work{Copies}, false, 20, 1},
		{"a second kind takes half", []Work{Copies, Merges}, false, 1, 0.5},
		{"both reach their full speed", []Work{Copies, Merges}, false, 8, 1},
		{"commits are late", []Work{Copies, Merges}, true, 1, 0.5},
		{"they stay late", []Work{Copies, Merges, Scans}, true, 100, LeastShare},
		{"they are on time again", []Work{Scans}, false, 10, 1},
		{"the work has ended", nil, false, wantedFor, LeastShare},
	} {
		for range c.reviews {
			for _, w := range c.work {
				b.Share(w)
			}
			b.Review(c.late, true)
		}
		if got := b.Current(); got != c.want {
			t.Errorf("%s: the share is %v, want %v", c.why, got, c.want)
		}
	}
}
