package judge

import (
	"testing"

	"tidewater/internal/harness/check/history"
)

// locks makes it an interactive transaction that asks for row 1, is answered at once, and commits at the end.
func (d draft) locks(policy history.LockPolicy, got int, saw int64) draft {
	return d.as(history.Interactive).with(func(t *history.Txn) {
		t.Lock = &history.Lock{Policy: policy, Wanted: 1, Got: got, Saw: saw, Answered: t.Begin + ms(10)}
		t.MayConflict, t.Submitted, t.Slowest = true, t.End-ms(10), ms(10)
	})
}

func TestLocks(t *testing.T) {
	const waits, noWait, skips = history.Waits, history.NoWait, history.SkipLocked
	judgeStories(t, []story{
		{name: "taking turns", tell: func(s *sketch) {
			s.txn(0, 3000).locks(waits, 1, 0)
			s.txn(100, 200).locks(noWait, 0, 0).told("55P03", "locked")
			s.txn(100, 200).locks(skips, 2, 0)
			s.txn(3000, 3100).locks(waits, 1, 1)
		}},
		{name: "a conflict after a long turn", broken: history.Turns, says: "began by locking", tell: func(s *sketch) {
			s.txn(0, 3000).locks(waits, 1, 0).told("40001", "too slow")
		}},
		{name: "a second holder", broken: history.Locked, says: "had locked all the while", tell: func(s *sketch) {
			s.txn(0, 3000).locks(waits, 1, 0)
			s.txn(2000, 3100).locks(waits, 1, 1)
		}},
		{name: "two holders who go on after a fault", broken: history.Locked, says: "both went on", tell: func(s *sketch) {
			wentOn := func(t *history.Txn) { t.Lock.WentOn = ms(2500) }
			s.txn(0, 3000).locks(waits, 1, 0).with(wentOn).told("40001", "conflict")
			s.fault(100, 200)
			s.txn(2000, 2600).locks(waits, 1, 0).with(wentOn)
		}},
		{name: "a conflict in its turn", broken: history.Turns, says: "began by locking", tell: func(s *sketch) {
			s.txn(0, 900).locks(waits, 1, 0).told("40001", "conflict")
		}},
		{name: "a conflict in a fault", tell: func(s *sketch) {
			s.txn(0, 900).locks(waits, 1, 0).told("40001", "conflict")
			s.fault(100, 200)
		}},
		{name: "giving up early", broken: history.Turns, says: "had not been in line", tell: func(s *sketch) {
			s.txn(0, 900).locks(waits, 0, 0).told("55P03", "locked")
		}},
		{name: "a lock that lapses", broken: history.Locked, says: "had locked all the while", tell: func(s *sketch) {
			s.txn(0, 3000).locks(waits, 1, 1)
			s.txn(2000, 2100).locks(skips, 1, 0)
		}},
		{name: "a lock that lingers", broken: history.Locked, says: "nobody had locked", tell: func(s *sketch) {
			s.txn(0, 100).locks(waits, 1, 0)
			s.txn(2000, 2100).locks(noWait, 0, 0).told("55P03", "locked")
		}},
		{name: "the row of an earlier try", broken: history.Locked, says: "nobody had locked", tell: func(s *sketch) {
			s.txn(0, 900).locks(waits, 1, 0).told("40001", "conflict")
			s.fault(100, 200)
			s.txn(5000, 5900).locks(waits, 2, 0).with(func(t *history.Txn) { t.Lock.Wanted = 2 })
			s.txn(5100, 5200).locks(noWait, 0, 0).told("55P03", "locked")
		}},
		{name: "skipping a free row", broken: history.Locked, says: "passed over row 1", tell: func(s *sketch) {
			s.txn(0, 100).locks(skips, 2, 0)
		}},
		{name: "two on one count", broken: history.NoLostUpdate, says: "both added", tell: func(s *sketch) {
			s.txn(0, 100).locks(waits, 1, 4)
			s.txn(200, 300).locks(waits, 1, 4)
		}},
	})
}

// The mover's first answer is at 10 ms, and its later FOR UPDATE is answered at 100.
func TestMovedSnapshots(t *testing.T) {
	moves := func(d draft) draft {
		return d.as(history.Interactive).with(func(t *history.Txn) { t.Snapshot, t.FirstReads, t.Moved = ms(10), 1, ms(100) })
	}
	judgeStories(t, []story{
		{name: "past a commit that began later", tell: func(s *sketch) {
			w := s.txn(20, 50).commits(y)
			moves(s.txn(0, 200).saw(x).saw(y, w))
		}},
		{name: "without a FOR UPDATE", broken: history.Serializability, says: "cycle", tell: func(s *sketch) {
			w := s.txn(20, 50).commits(y)
			moves(s.txn(0, 200).saw(x).saw(y, w)).with(func(t *history.Txn) { t.Moved = 0 })
		}},
		{name: "past a write of what it had read", broken: history.SnapshotIsolation, says: "cycle", tell: func(s *sketch) {
			w := s.txn(20, 50).commits(x, y)
			moves(s.txn(0, 200).saw(x).saw(y, w)).at(history.RepeatableRead)
		}},
		{name: "its first answer still counts from then", broken: history.Fresh, says: "missed", tell: func(s *sketch) {
			w := s.txn(0, 300).commits(x)
			moves(s.txn(0, 200).saw(x, w))
			s.txn(20, 30).saw(x)
		}},
	})
}

func TestLocksAreJudgedSoonAfterAFault(t *testing.T) {
	judgeStories(t, []story{
		{name: "a conflict in its turn", broken: history.Turns, says: "began by locking", tell: func(s *sketch) {
			s.fault(100, 200)
			s.txn(300, 1200).locks(history.Waits, 1, 0).told("40001", "conflict")
		}},
		{name: "skipping a free row", broken: history.Locked, says: "passed over row 1", tell: func(s *sketch) {
			s.fault(100, 200)
			s.txn(300, 400).locks(history.SkipLocked, 2, 0)
		}},
		{name: "a lock that the fault has lost", tell: func(s *sketch) {
			s.txn(0, 3000).locks(history.Waits, 1, 0).told("40001", "too slow")
			s.fault(100, 200)
			s.txn(2000, 2100).locks(history.SkipLocked, 1, 0)
		}},
		{name: "a lock that was ignored before the fault", broken: history.Locked, says: "all the while", tell: func(s *sketch) {
			s.txn(0, 3000).locks(history.Waits, 1, 0).told("40001", "too slow")
			s.txn(500, 600).locks(history.SkipLocked, 1, 0)
			s.fault(2000, 2100)
		}},
	})
}
