package lab

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/harness/lab/fault"
)

// Others is for the second of two targets. It means all nodes that the first does not.
const Others = ""

// paths returns the paths from the nodes of a to those of b, and those that lead back.
func (l *Lab) paths(a, b string) (there, back []fault.Path, err error) {
	senders, err := l.resolve(a)
	if err != nil {
		return nil, nil, err
	}
	others := b == Others && a != All
	if b == Others {
		b = All
	}
	receivers, err := l.resolve(b)
	if err != nil {
		return nil, nil, err
	}
	for _, from := range senders {
		for _, to := range receivers {
			if from != to && !(others && slices.Contains(senders, to)) {
				there, back = append(there, fault.Path{From: from, To: to}), append(back, fault.Path{From: to, To: from})
			}
		}
	}
	return there, back, nil
}

// Cut silently stops the traffic between two targets. Clients still reach both.
func (l *Lab) Cut(a, b string) error {
	there, back, err := l.paths(a, b)
	if err != nil {
		return err
	}
	return l.board.Cut(append(there, back...))
}

// CutOneWay silently stops what one target sends to another.
func (l *Lab) CutOneWay(from, to string) error {
	there, _, err := l.paths(from, to)
	if err != nil {
		return err
	}
	return l.board.Cut(there)
}

// Slow adds a delay to each direction between two targets.
func (l *Lab) Slow(a, b string, delay time.Duration) error {
	there, back, err := l.paths(a, b)
	if err = errors.Join(err, notNegative(delay)); err != nil {
		return err
	}
	return l.board.Slow(append(there, back...), delay)
}

// SlowOneWay adds a delay to what one target sends to another.
func (l *Lab) SlowOneWay(from, to string, delay time.Duration) error {
	there, _, err := l.paths(from, to)
	if err = errors.Join(err, notNegative(delay)); err != nil {
		return err
	}
	return l.board.Slow(there, delay)
}

// Cap limits each direction between two targets to so many megabits a second, which all of their
// nodes share. 0 lifts the cap.
func (l *Lab) Cap(a, b string, mbit float64) error {
	there, back, err := l.paths(a, b)
	if err != nil {
		return err
	}
	if mbit != 0 && !(mbit >= 0.001 && mbit <= 1e6) {
		return fmt.Errorf("cannot cap a link at %v Mbit/s; give 0.001 to 1000000, or 0 for no cap", mbit)
	}
	return errors.Join(l.board.Cap(there, int64(mbit*1e6)), l.board.Cap(back, int64(mbit*1e6)))
}

// Disturb sets what happens to single packets in each direction between two targets.
func (l *Lab) Disturb(a, b string, noise fault.Noise) error {
	there, back, err := l.paths(a, b)
	if err != nil {
		return err
	}
	for _, share := range []float64{noise.Loss, noise.Reorder, noise.Duplicate} {
		if !(share >= 0 && share <= 1) {
			return fmt.Errorf("cannot disturb %v%% of the packets; give 0 to 100", 100*share)
		}
	}
	if !(noise.Burst >= 0 && noise.Burst <= 1e6) || noise.MaxDatagram < 0 {
		return errors.New("the length of a burst and the size of a datagram must be from 0 to 1000000")
	}
	return l.board.SetNoise(append(there, back...), noise)
}

// SlowDisk adds a delay to each sync at the nodes of target.
func (l *Lab) SlowDisk(target string, delay time.Duration) error {
	if err := notNegative(delay); err != nil {
		return err
	}
	return set(l, target, l.board.SlowDisks, delay)
}

// FillDisk makes writes at the nodes of target fail with ENOSPC, or succeed again.
func (l *Lab) FillDisk(target string, full bool) error {
	return set(l, target, l.board.FillDisks, full)
}

// FailDisk makes the next sync at each node of target fail with EIO, and lose what it should have saved.
func (l *Lab) FailDisk(target string) error { return set(l, target, l.board.FailDisks, true) }

// Heal ends all cuts, slowness, noise and disk faults. It touches no clock and no process.
func (l *Lab) Heal() error { return l.board.Heal() }

// OffsetClock makes the clocks of target wrong by exactly offset. A drift that was set goes on from there.
func (l *Lab) OffsetClock(target string, offset time.Duration) error {
	return set(l, target, l.board.OffsetClocks, offset)
}

// StepClock makes the clocks of target jump.
func (l *Lab) StepClock(target string, step time.Duration) error {
	return set(l, target, l.board.StepClocks, step)
}

// DriftClock makes the clocks of target gain so many microseconds a second.
func (l *Lab) DriftClock(target string, ppm float64) error {
	return set(l, target, l.board.DriftClocks, ppm)
}

// ClockOffset returns how far the clock of one of the lab's nodes is ahead of true time.
func (l *Lab) ClockOffset(n Node) time.Duration { return l.board.ClockOffset(slices.Index(l.Nodes, n)) }

// set changes a setting of the board for the nodes of target.
func set[T any](l *Lab, target string, change func(nodes []int, value T) error, value T) error {
	nodes, err := l.resolve(target)
	if err != nil {
		return err
	}
	return change(nodes, value)
}

func notNegative(delay time.Duration) error {
	if delay < 0 {
		return fmt.Errorf("the delay is %v; give 0 or more", delay)
	}
	return nil
}
