package judge

import (
	"testing"

	"tidewater/internal/harness/check/history"
)

func TestOrder(t *testing.T) {
	// These commit at 10 and 20.
	two := func(s *sketch) {
		s.txn(0, 10).commits(x)
		s.txn(20, 30).commits(x, y)
	}
	feeds := func(change func([]history.Commit) []history.Commit) func(*history.History) {
		return everySite(func(_ *history.State, feed *history.Feed) { feed.Commits = change(feed.Commits) })
	}
	second := func(change func(*history.Commit)) func(*history.History) {
		return everySite(func(_ *history.State, feed *history.Feed) { change(&feed.Commits[1]) })
	}
	readAt := func(start int64, sees bool) func(*sketch) {
		return func(s *sketch) {
			var seen []draft
			if writer := s.txn(0, 10).commits(x); sees {
				seen = append(seen, writer)
			}
			s.txn(0, 10).saw(x, seen...).with(func(t *history.Txn) { t.StartTS = start })
		}
	}
	judgeStories(t, []story{
		{name: "sites end with different rows", tell: two, broken: history.OneOrder, says: "at west",
			spoil: func(h *history.History) { delete(h.Final[2].Lists, y) }},
		{name: "sites show different commits", tell: two, broken: history.OneOrder, says: "part at commit number 2",
			spoil: func(h *history.History) { h.Feeds[1].Commits[1].Digest++ }},
		{name: "a site shows fewer commits", tell: two, broken: history.OneOrder, says: "west shows 1",
			spoil: func(h *history.History) { h.Feeds[2].Commits = h.Feeds[2].Commits[:1] }},
		{name: "a timestamp is used twice", tell: two, broken: history.OneOrder, says: "commit 10 after commit 10",
			spoil: second(func(c *history.Commit) { c.TS = 10 })},
		{name: "a commit is missing", tell: two, broken: history.OneOrder, says: "not in the changes",
			spoil: feeds(func(commits []history.Commit) []history.Commit { return commits[1:] })},
		{name: "a commit is shown in part", tell: two, broken: history.OneOrder, says: "not exactly one",
			spoil: second(func(c *history.Commit) { c.Appends = c.Appends[:1] })},
		{name: "a commit that no client made", tell: two, broken: history.OneOrder, says: "not exactly one",
			spoil: second(func(c *history.Commit) { c.Appends = []history.Append{{Key: x, Len: 2, Writer: 999}} })},
		{name: "spans overlap", tell: two, broken: history.NoLostUpdate, says: "(9, 20]",
			spoil: second(func(c *history.Commit) { c.StartTS = 9 })},
		{name: "the client was told another timestamp", tell: two, broken: history.OneOrder, says: "was told the span",
			spoil: func(h *history.History) { h.Txns[1].StartTS, h.Txns[1].CommitTS = 10, 21 }},
		{name: "a read has a commit timestamp", broken: history.OneOrder, says: "wrote nothing", tell: func(s *sketch) {
			s.txn(0, 10).saw(x).with(func(t *history.Txn) { t.CommitTS = 5 })
		}},
		{name: "timestamps against real time", broken: history.OneOrder, says: "acknowledged before it began", tell: func(s *sketch) {
			s.txn(20, 30).commits(x)
			s.txn(0, 10).commits(y)
		}},
		{name: "stale changes", tell: two, broken: history.Fresh, says: "the changes at central",
			spoil: func(h *history.History) { h.Feeds[1].Heads = []history.Head{{Begin: ms(31), TS: 10}} }},
		{name: "a snapshot holds the commit at its own timestamp", tell: readAt(10, true)},
		{name: "a read from after its start_ts", tell: readAt(9, true), broken: history.SnapshotIsolation, says: "but saw"},
		{name: "a read from before its start_ts", tell: readAt(10, false), broken: history.SnapshotIsolation, says: "but missed"},
		{name: "a read overwritten inside the span", broken: history.Serializability, says: "overwritten at 10", tell: func(s *sketch) {
			s.txn(0, 10).commits(x)
			s.txn(0, 10).saw(x).commits(y)
		}},
	})
}

func TestNames(t *testing.T) {
	asked := func(commits, answer bool, ts int64) func(*sketch) {
		return func(s *sketch) {
			if t := s.txn(0, 10).named("a").told("40003", "").invited(); commits {
				t.commits(x)
			}
			s.outcome(20, "a", answer, ts)
		}
	}
	judgeStories(t, []story{
		{name: "true and committed", tell: asked(true, true, 10)},
		{name: "false and not committed", tell: asked(false, false, 0)},
		{name: "false but committed", tell: asked(true, false, 0), broken: history.Names, says: "did not commit"},
		{name: "true but not committed", tell: asked(false, true, 10), broken: history.Names, says: "rows lack"},
		{name: "true at another timestamp", tell: asked(true, true, 11), broken: history.Names, says: "committed at 11"},
		{name: "a name commits twice", broken: history.Names, says: "twice", tell: func(s *sketch) {
			s.txn(0, 10).named("a").commits(x)
			s.txn(20, 30).named("a").commits(y)
		}},
		{name: "the changes lose the name", broken: history.Names, says: "was named",
			tell:  func(s *sketch) { s.txn(0, 10).named("a").commits(x) },
			spoil: everySite(func(_ *history.State, feed *history.Feed) { feed.Commits[0].Name = "" })},
	})
}
