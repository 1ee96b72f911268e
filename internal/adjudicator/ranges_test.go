package adjudicator

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidewater/internal/base/keys"
)

func TestBoundsFollowTheLoad(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		r := ranges{ends: make([]int, 1+random.IntN(maxThreads))}
		first, width := random.IntN(keys.Buckets), 1+random.IntN(keys.Buckets)
		for range random.IntN(300) {
			r.note(keys.Bucket(first+random.IntN(width)), 1<<random.IntN(12))
		}
		weights, total, heaviest := r.weights, keys.Buckets, 0
		for _, weight := range weights {
			total, heaviest = total+weight, max(heaviest, weight+1)
		}
		r.moveBounds()
		bucket := 0
		for _, end := range r.ends {
			got, empty := 0, end <= bucket
			for ; bucket < end; bucket++ {
				got += weights[bucket]
			}
			if empty || got > total/len(r.ends)+2*heaviest {
				t.Fatalf("of the ranges that end at %v, one has %d of %d", r.ends, got, total)
			}
		}
		if bucket != keys.Buckets {
			t.Fatalf("the ranges end at %v", r.ends)
		}
	}
}

func TestThreadsAreWokenOnlyWhileTheyHelp(t *testing.T) {
	var s sharing
	// shared returns in how many of some periods the work is shared.
	shared := func(periods, percent int, gain float64) (count int) {
		for range periods {
			busy := time.Duration(percent) * time.Millisecond
			if s.done = percent; s.wanted {
				s.noteRound(roundWeight)
				count, busy = count+1, time.Duration(float64(busy)/gain)
			}
			s.review(100*time.Millisecond, busy)
		}
		return count
	}
	if n := shared(100, sharePercent-1, 3); n > 0 {
		t.Errorf("a light load was shared for %d periods", n)
	}
	if n := shared(100, 100, 2); n < 97 { // What one needs alone is measured again now and then.
		t.Errorf("a heavy load was shared for only %d periods of 100", n)
	}
	if n := shared(1, 100, 0.5) + shared(9, 100, 2); n != 10 {
		t.Errorf("one poor period cost %d", 10-n)
	}
	if n := shared(1000, 100, 1); n > 30 {
		t.Errorf("with no idle core, work was shared for %d periods of 1000", n)
	}
	if n := shared(longestPause+100, 100, 2); n < 100 {
		t.Errorf("once cores were idle again, only %d periods were shared", n)
	}
	if n := shared(100, sharePercent-1, 2); n > 1 {
		t.Errorf("once the load had fallen, it was shared for %d periods", n)
	}
}

func TestShortRoundsEarnOnlyABriefRest(t *testing.T) {
	var s sharing
	for range 1000 {
		if s.wanted {
			s.noteRound(hurryWeight - 1)
		}
		s.done = 1
		if s.review(time.Second, time.Second); s.pause > briefPause {
			t.Fatalf("the threads are to rest for %d periods", s.pause)
		}
	}
}
