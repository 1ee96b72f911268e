package judge

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/harness/check/history"
)

// The rows of the hand-made histories. None but mirrored has a mirror.
const (
	x, y     history.Key = 2, 3
	mirrored history.Key = 5
	seat     history.Key = -1
)

// sketch builds a history by hand. What a test does not spoil is consistent: transactions commit
// in the order in which they are written, and the final rows, the feeds and the timestamps follow.
type sketch struct {
	txns    []*history.Txn
	commits []*history.Txn
	faults  []history.Fault
	answers []history.OutcomeAnswer
}

type draft struct {
	*history.Txn
	s *sketch
}

func ms(n int) history.Time { return time.Duration(n) * time.Millisecond }

// txn adds a serializable transaction at east-1 that was answered, from begin to end in milliseconds.
func (s *sketch) txn(begin, end int) draft {
	t := &history.Txn{
		ID: history.TxnID(len(s.txns) + 1), Node: "east-1", Site: "east", Form: history.Statement, Level: history.Serializable,
		Begin: ms(begin), Submitted: ms(begin), Snapshot: ms(end), End: ms(end), Slowest: ms(end - begin), Result: history.OK,
	}
	s.txns = append(s.txns, t)
	return draft{t, s}
}

func (d draft) saw(key history.Key, writers ...draft) draft {
	var list []history.TxnID
	for _, w := range writers {
		list = append(list, w.ID)
	}
	return d.read(history.Saw(key, list))
}

func (d draft) read(r history.Read) draft {
	d.Reads = append(d.Reads, r)
	return d
}

// tries adds appends that do not take effect.
func (d draft) tries(keys ...history.Key) draft {
	for _, key := range keys {
		d.Writes, d.MayConflict = append(d.Writes, history.Write{Key: key}), true
	}
	return d
}

// commits adds appends that take effect, whatever the client is told.
func (d draft) commits(keys ...history.Key) draft {
	d.s.commits = append(d.s.commits, d.tries(keys...).Txn)
	return d
}

func (d draft) told(code, message string) draft {
	d.Result, d.Code, d.Message, d.Snapshot = history.Failed, code, message, history.Never
	if code == "40003" || code == history.Broken {
		d.Result = history.Unknown
	}
	if len(d.Reads) > 0 {
		d.Snapshot = d.End
	}
	return d
}

func (d draft) with(change func(*history.Txn)) draft {
	change(d.Txn)
	return d
}

func (d draft) as(form history.Form) draft {
	return d.with(func(t *history.Txn) { t.Form = form })
}

func (d draft) at(level history.Level) draft {
	return d.with(func(t *history.Txn) { t.Level = level })
}

func (d draft) named(name string) draft { return d.with(func(t *history.Txn) { t.Name = name }) }
func (d draft) invited() draft          { return d.with(func(t *history.Txn) { t.Invited = true }) }

// fault adds an episode that is in force from begin to end, and excuses east-1.
func (s *sketch) fault(begin, end int) *history.Fault {
	s.faults = append(s.faults, history.Fault{
		Begin: ms(begin), Applied: ms(begin), Lifted: ms(end), Recovered: ms(end), Excused: []string{"east-1"},
	})
	return &s.faults[len(s.faults)-1]
}

func (s *sketch) outcome(at int, name string, committed bool, ts int64) {
	s.answers = append(s.answers, history.OutcomeAnswer{Name: name, Node: "west-1", Begin: ms(at), End: ms(at), Committed: committed, CommitTS: ts})
}

// build gives the nth commit the timestamp 10n, and a snapshot just after the last version that it
// overwrote or read. It adds a commit of each form at the end, so that the run has made progress.
func (s *sketch) build() *history.History {
	for i, form := range []history.Form{history.Interactive, history.Statement, history.Function, history.Script, history.Pipeline} {
		s.txn(1e6+i, 1e6+10).as(form).commits(history.Key(100 + 4*i))
	}
	h := &history.History{Faults: s.faults, Outcomes: s.answers}
	for _, t := range s.txns {
		h.Txns = append(h.Txns, *t)
	}
	lists, mirrors := map[history.Key][]history.TxnID{}, map[history.Key][]history.TxnID{}
	timestamps := map[history.TxnID]int64{}
	var commits []history.Commit
	for i, t := range s.commits {
		c := history.Commit{TS: int64(10 * (i + 1)), StartTS: 1, Name: t.Name}
		timestamps[t.ID] = c.TS
		for _, r := range t.Reads {
			c.StartTS = max(c.StartTS, timestamps[r.Last])
		}
		for _, w := range t.Writes {
			if list := lists[w.Key]; len(list) > 0 {
				c.StartTS = max(c.StartTS, timestamps[list[len(list)-1]])
			}
			lists[w.Key] = append(lists[w.Key], t.ID)
			c.Appends = append(c.Appends, history.Append{Key: w.Key, Len: int32(len(lists[w.Key])), Writer: t.ID})
			if w.Key.Mirrored() {
				mirrors[w.Key] = lists[w.Key]
				c.MirrorRows += min(2, len(lists[w.Key]))
			}
		}
		commits = append(commits, c)
	}
	for _, site := range []string{"east", "central", "west"} {
		h.Final = append(h.Final, history.State{Site: site, Lists: maps.Clone(lists), Mirrors: maps.Clone(mirrors)})
		h.Feeds = append(h.Feeds, history.Feed{Site: site, Commits: slices.Clone(commits)})
	}
	return h
}

// story is a history and its verdict: no violation if broken is empty, or else one that says this.
type story struct {
	name   string
	tell   func(*sketch)
	spoil  func(*history.History)
	broken history.Promise
	says   string
}

func judgeStories(t *testing.T, stories []story) {
	for _, story := range stories {
		t.Run(story.name, func(t *testing.T) {
			var s sketch
			story.tell(&s)
			h := s.build()
			if story.spoil != nil {
				story.spoil(h)
			}
			verdict := Judge(h)
			finding := verdict.Broken[story.broken]
			if story.broken == "" && len(verdict.Broken) == 0 ||
				finding != nil && strings.Contains(strings.Join(finding.Examples, "\n"), story.says) {
				return
			}
			t.Errorf("want %q broken, saying %q; got %d broken", story.broken, story.says, len(verdict.Broken))
			for promise, finding := range verdict.Broken {
				t.Logf("%s: %s", promise, strings.Join(finding.Examples, "\n"))
			}
		})
	}
}

func everySite(change func(*history.State, *history.Feed)) func(*history.History) {
	return func(h *history.History) {
		for i := range h.Final {
			change(&h.Final[i], &h.Feeds[i])
		}
	}
}
