package workload

import (
	"context"
	_ "embed"
	"fmt"
	"math/bits"
	"sync"
)

//go:embed hotrow.sql
var hotRowSchema string

const (
	tankSize = 1000
	drawSize = 7
)

func levelAfter(draws int64) int64 { return (tankSize - draws*drawSize%tankSize) % tankSize }

func readTank(ctx context.Context, s *session) (draws, level int64, err error) {
	err = s.query(ctx, "SELECT draws, level FROM tanks WHERE id = 1", nil, func(row [][]byte) {
		draws, level = integer(row[0]), integer(row[1])
	})
	return draws, level, err
}

// Draws is what one process was told of the hot row.
type Draws struct {
	// Before is the row's count of draws when the run began.
	Before int64
	// Seen has bit i set if an answer said that it was draw Before+i.
	Seen []uint64
	// Doubts counts the tries that may have committed unseen.
	Doubts int64
	// Wrong describes the first answer that could not be right.
	Wrong string
}

// A tank checks each answer of the hot row as it arrives.
type tank struct {
	mu sync.Mutex
	Draws
	latest int64
}

func (t *tank) latestDraw() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.latest
}

// add takes the outcome of a try that was sent when latestDraw gave latest.
func (t *tank) add(answer int64, err error, latest int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil {
		if wrong := t.note(answer, latest); t.Wrong == "" {
			t.Wrong = wrong
		}
	} else if inDoubt(err) {
		t.Doubts++
	}
}

// note records an answer to a request that was sent when the highest draw known was latest. It says
// what is wrong with the answer, if anything.
func (t *tank) note(answer, latest int64) string {
	draw, level := answer/tankSize, answer%tankSize
	switch {
	case draw <= max(latest, t.Before):
		return fmt.Sprintf("a request became draw %d, though draw %d was acknowledged before it was sent", draw, max(latest, t.Before))
	case draw-t.Before > stormSeqs:
		return fmt.Sprintf("a request became draw %d, though the run began at %d", draw, t.Before)
	case level != levelAfter(draw):
		return fmt.Sprintf("draw %d left the level at %d, not %d", draw, level, levelAfter(draw))
	}
	t.latest = max(t.latest, draw)
	word, bit := (draw-t.Before)/64, uint64(1)<<((draw-t.Before)%64)
	for int64(len(t.Seen)) <= word {
		t.Seen = append(t.Seen, 0)
	}
	if t.Seen[word]&bit != 0 {
		return fmt.Sprintf("two requests were both told that they were draw %d", draw)
	}
	t.Seen[word] |= bit
	return ""
}

// checkTank compares the hot row with what the processes of a run were told of it.
func checkTank(draws, level int64, records []*Record, f *findings) {
	if level != levelAfter(draws) {
		f.add(clauseHotRow, "after %d draws the level is %d, not %d", draws, level, levelAfter(draws))
	}
	if len(records) == 0 {
		return
	}
	before := records[0].Draws.Before
	seen := map[int64]bool{}
	var doubts int64
	for _, r := range records {
		if r.Draws.Wrong != "" {
			f.add(clauseHotRow, "%s", r.Draws.Wrong)
		}
		doubts += r.Draws.Doubts
		for i, word := range r.Draws.Seen {
			for ; word != 0; word &= word - 1 {
				draw := r.Draws.Before + int64(64*i+bits.TrailingZeros64(word))
				if seen[draw] || draw > draws {
					f.add(clauseHotRow, "draw %d was acknowledged twice, or is beyond the row's %d", draw, draws)
				}
				seen[draw] = true
			}
		}
	}
	if extra := draws - before - int64(len(seen)); extra < 0 || extra > doubts {
		f.add(clauseHotRow, "the row took %d draws, but %d were acknowledged and %d are in doubt", draws-before, len(seen), doubts)
	}
}
