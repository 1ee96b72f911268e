package judge

import (
	"testing"

	"tidewater/internal/harness/check/history"
)

func TestIsolation(t *testing.T) {
	writeSkew := func(level history.Level, locked bool) func(*sketch) {
		return func(s *sketch) {
			s.txn(0, 10).at(level).read(history.Read{Key: x, Locked: locked}).commits(y)
			s.txn(0, 10).at(level).read(history.Read{Key: y, Locked: locked}).commits(x)
		}
	}
	judgeStories(t, []story{
		{name: "a serial history", tell: func(s *sketch) {
			a := s.txn(0, 10).saw(x).saw(mirrored).commits(x, mirrored, seat)
			b := s.txn(20, 30).saw(x, a).saw(y).commits(x, y, mirrored)
			s.txn(40, 50).saw(x, a, b).saw(y, b).saw(seat, a)
		}},
		{name: "a loose bound on a row that the reader then writes", tell: func(s *sketch) {
			s.txn(0, 10).read(history.Read{Key: x, Max: 1}).saw(x).commits(x)
			s.txn(20, 30).commits(x)
		}},
		{name: "write skew is allowed at repeatable read", tell: writeSkew(history.RepeatableRead, false)},
		{name: "write skew", tell: writeSkew(history.Serializable, false), broken: history.Serializability, says: "cycle"},
		{name: "write skew over FOR UPDATE", tell: writeSkew(history.RepeatableRead, true), broken: history.Serializability, says: "cycle"},
		{name: "a phantom", broken: history.Serializability, says: "cycle", tell: func(s *sketch) {
			a := s.txn(0, 1).commits(x, y)
			s.txn(5, 10).read(history.Read{Key: x, Max: 1}).saw(y, a).commits(y)
			s.txn(5, 10).read(history.Read{Key: y, Max: 1}).saw(x, a).commits(x)
		}},
		{name: "a commit over a read that was overwritten long before", broken: history.Serializability, says: "before it sent COMMIT", tell: func(s *sketch) {
			s.txn(0, 100).as(history.Interactive).saw(x).commits(y).with(func(t *history.Txn) { t.Snapshot, t.Submitted = ms(5), ms(90) })
			s.txn(10, 20).commits(x)
		}},
		{name: "read skew", broken: history.SnapshotIsolation, says: "cycle", tell: func(s *sketch) {
			a := s.txn(0, 10).commits(x, y)
			s.txn(0, 10).at(history.RepeatableRead).saw(x, a).saw(y)
		}},
		{name: "read skew in a transaction that aborted", broken: history.SnapshotIsolation, says: "cycle", tell: func(s *sketch) {
			a := s.txn(0, 10).commits(x, y)
			s.txn(0, 10).as(history.Interactive).saw(x, a).saw(y).tries(y).told("40001", "")
		}},
		{name: "a long fork", broken: history.SnapshotIsolation, says: "cycle", tell: func(s *sketch) {
			a, b := s.txn(0, 10).commits(x), s.txn(0, 10).commits(y)
			s.txn(0, 10).saw(x, a).saw(y)
			s.txn(0, 10).at(history.Stale).saw(x).saw(y, b)
		}},
		{name: "two rows written in opposite orders", broken: history.SnapshotIsolation, says: "cycle",
			tell: func(s *sketch) {
				s.txn(0, 10).commits(x, y)
				s.txn(0, 10).commits(x, y)
			},
			spoil: everySite(func(state *history.State, _ *history.Feed) { state.Lists[y] = []history.TxnID{2, 1} })},
		{name: "an update that erased another", broken: history.NoLostUpdate, tell: func(s *sketch) {
			s.txn(0, 10).saw(x).tries(x)
			s.txn(0, 10).saw(x).commits(x)
		}},
		{name: "an update on top of a version that it did not see", broken: history.NoLostUpdate, tell: func(s *sketch) {
			s.txn(0, 10).saw(x).commits(x)
			s.txn(0, 10).saw(x).commits(x)
		}},
		{name: "two claims to one seat", broken: history.Unique, tell: func(s *sketch) {
			s.txn(0, 10).commits(seat)
			s.txn(0, 10).commits(seat)
		}},
	})
}

func TestDurabilityAndAtomicity(t *testing.T) {
	one := func(s *sketch) { s.txn(0, 10).commits(x, mirrored) }
	judgeStories(t, []story{
		{name: "a transaction in doubt may go either way", tell: func(s *sketch) {
			s.fault(0, 20)
			s.txn(0, 10).tries(y).told("40003", "")
			late := s.txn(0, 10).commits(x).told(history.Broken, "")
			s.txn(30, 40).saw(x)
			s.txn(50, 60).saw(x, late)
		}},
		{name: "an acknowledged commit is gone", broken: history.Saved, tell: func(s *sketch) { s.txn(0, 10).tries(x) }},
		{name: "an error committed", broken: history.NothingCommitted, tell: func(s *sketch) {
			s.txn(0, 10).commits(x).told("53000", "")
		}},
		{name: "a read of an aborted write", broken: history.Clean, tell: func(s *sketch) {
			s.txn(0, 10).saw(x, s.txn(0, 10).tries(x).told("53000", ""))
		}},
		{name: "a read of an attempt that was made again on another base", broken: history.Clean, tell: func(s *sketch) {
			s.txn(0, 10).commits(x)
			s.txn(0, 10).saw(x, s.txn(0, 10).commits(x))
		}},
		{name: "a seat refused that nobody holds", broken: history.Clean, tell: func(s *sketch) {
			s.txn(0, 10).read(history.Read{Key: seat, Min: 1, Max: history.Unbounded}).told("23505", "").invited()
		}},
		{name: "half a transaction", broken: history.Atomic, says: "in part",
			tell:  func(s *sketch) { s.txn(0, 10).commits(x, y).told("40003", "").invited() },
			spoil: everySite(func(state *history.State, _ *history.Feed) { delete(state.Lists, y) })},
		{name: "a transaction applied twice", broken: history.Atomic, says: "twice", tell: one,
			spoil: everySite(func(state *history.State, _ *history.Feed) { state.Lists[x] = []history.TxnID{1, 1} })},
		{name: "a write that a savepoint rolled back", broken: history.Atomic, says: "rolled that back", tell: one,
			spoil: everySite(func(state *history.State, _ *history.Feed) { state.Lists[y] = []history.TxnID{-1} })},
		{name: "a mirror left behind", broken: history.Atomic, says: "mirror", tell: one,
			spoil: func(h *history.History) { delete(h.Final[2].Mirrors, mirrored) }},
	})
}

func TestFreshness(t *testing.T) {
	staleRead := func(at int) func(*sketch) {
		return func(s *sketch) {
			s.txn(0, 10).commits(x)
			s.txn(at, at+1).at(history.Stale).saw(x)
		}
	}
	judgeStories(t, []story{
		{name: "a read may miss a commit that it overlaps", tell: func(s *sketch) {
			s.txn(0, 10).commits(x)
			s.txn(10, 20).saw(x)
		}},
		{name: "a stale read", broken: history.Fresh, tell: func(s *sketch) {
			s.txn(0, 10).commits(x)
			s.txn(11, 20).saw(x)
		}},
		{name: "a stale error", broken: history.Fresh, tell: func(s *sketch) {
			s.txn(0, 10).commits(x)
			s.txn(0, 10).commits(x)
			s.txn(11, 20).read(history.Read{Key: x, Min: 1, Max: 1}).told("23514", "").invited()
		}},
		{name: "a read that misses what another read saw", broken: history.Fresh, tell: func(s *sketch) {
			s.txn(1, 5).saw(x, s.txn(0, 100).commits(x))
			s.txn(6, 9).saw(x)
		}},
		{name: "a read that misses what outcome acknowledged", broken: history.Fresh, tell: func(s *sketch) {
			s.txn(0, 10).named("a").commits(x).told("40003", "").invited()
			s.outcome(20, "a", true, 10)
			s.txn(30, 40).saw(x)
		}},
		{name: "a later commit seen without an earlier one", broken: history.Serializability, says: "was over before", tell: func(s *sketch) {
			s.txn(0, 10).commits(x)
			s.txn(0, 100).saw(x).saw(y, s.txn(20, 30).commits(y))
		}},
		{name: "a read from the future", broken: history.Serializability, says: "was over before", tell: func(s *sketch) {
			s.txn(0, 10).saw(x, s.txn(20, 30).commits(x))
		}},
		{name: "within max_staleness", tell: staleRead(900)},
		{name: "beyond max_staleness", tell: staleRead(1200), broken: history.Staleness},
		{name: "staleness is undefined while clocks are wrong", tell: func(s *sketch) {
			s.fault(0, 2000).BadClocks = true
			staleRead(1200)(s)
		}},
	})
}
