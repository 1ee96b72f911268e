package commitlog

import (
	"errors"
	"fmt"
	"slices"
)

// CheckInvariants returns an error if the replicas' state contradicts itself. The simulator calls it after each Flush.
func (l *Logs) CheckInvariants() error {
	for i, r := range l.replicas {
		if i > 0 && l.replicas[i-1].name.compare(r.name) >= 0 {
			return fmt.Errorf("the replica of log %v is out of order", r.name)
		}
		err := r.checkEntries()
		if err == nil {
			err = l.checkRole(r)
		}
		if err != nil {
			return fmt.Errorf("the replica of log %v %w", r.name, err)
		}
	}
	return nil
}

func (r *replica) checkEntries() error {
	if len(r.runs) == 0 {
		return errors.New("has no run")
	}
	if r.current && r.head().after > r.durable {
		return errors.New("has a gap above what is durable, so a cut could make entries exist that are nowhere")
	}
	closed, bytes := r.synced(), 0
	for _, entry := range r.pending {
		if entry.Closed() < closed {
			return fmt.Errorf("has an entry that closes %v, after one that closed %v", entry.Closed(), closed)
		}
		closed, bytes = entry.Closed(), bytes+len(entry)
	}
	if bytes != r.pendingBytes {
		return fmt.Errorf("has %d bytes pending, and counts %d", bytes, r.pendingBytes)
	}
	return nil
}

func (l *Logs) checkRole(r *replica) error {
	live := l.epoch.Live(r.name.Epoch)
	switch v := r.voter; {
	case r.current != slices.Contains(l.current, r):
		return errors.New("is current by one account, and not by the other")
	case r.current && live == nil:
		return fmt.Errorf("is current in epoch %d", l.epoch.Number)
	case r.seal != nil && r.seal.revision != l.epoch.Revision:
		return errors.New("keeps a seal that a revision has lifted")
	case v == nil:
		return nil
	case !r.current || !slices.Contains(live.Logs[r.name.Log].Voters, l.board.Self):
		return errors.New("votes, although the epoch does not name this process [R5]")
	case v.revision != l.epoch.Revision:
		return errors.New("counts by the voters of an earlier revision")
	case v.voted > r.synced():
		return errors.New("has voted for entries that it has not synced")
	case live == l.epoch.Ending && v.voted > l.epoch.Start:
		return errors.New("has voted beyond its cut [R12]")
	case r.seal != nil && v.voted > r.seal.end:
		return errors.New("has voted beyond its seal [R10]")
	}
	return nil
}
