package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/adjudicator"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/base/shortcut"
	"tidewater/internal/transport"
	"tidewater/internal/txn"
)

// secret is sent only backwards, so it is in nothing but answers.
const secret, backwards = "4111-secret-pan", "nap-terces-1114"

func (s *stage) expectOnNoDisk(text string) {
	s.runFor(time.Second)
	for _, m := range s.machines {
		for name, file := range m.disk.names {
			s.expect(!bytes.Contains(file.data, []byte(text)), "%s has %q in %s", m.id, text, name)
		}
	}
}

const revealOnWrite = "UPDATE cards SET inspections = inspections + 1 WHERE id = $2 RETURNING reverse($1)"

func TestNoDiskHasTheAnswerOfAWrite(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		text string
		code pgerr.Code
	}{
		"a write":               {text: revealOnWrite},
		"a write of no row":     {text: "SELECT reverse($1) FROM cards WHERE id = $2 FOR UPDATE"},
		"the text of its error": {"UPDATE cards SET inspections = reverse($1)::int WHERE id = $2", "22P02"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script(t, func(s *stage) {
				east := s.connect(s.east).repeat(test.text, "1", 2)
				before := len(s.record.accepted)
				for range 5 {
					got := east.call(test.text, backwards, 1).gets(test.code)
					s.expect(strings.Contains(fmt.Sprint(got.value(), got.err), secret), "the client gets the secret")
				}
				s.expect(s.answersSince(before) > 0, "the adjudicator has answered")
				s.expectOnNoDisk(secret)
			}, withSQL, withCalls)
		})
	}
}

// The successor gets the call either ahead of its epoch, or carried over into it.
func TestAnswerOfACallThatOutlastsItsAdjudicatorIsOnNoDisk(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"nothing", "Ahead"} {
		script(t, func(s *stage) {
			east, old := s.inLoop(s.connect(s.east), revealOnWrite, "", 2), s.adjudicator()
			heal := s.drop(s.east, s.site(1), lost)
			old.kill()
			got := east.call(revealOnWrite, backwards, 1).gets("").value()
			s.expect(got == secret && s.adjudicator().counters().Carried.Load() == 1, "the successor answers, and not with %q", got)
			s.expectOnNoDisk(secret)
			heal()
			old.start()
		}, withSQL, fourNodes)
	}
}

const documentBytes = 40_000

// withDocuments makes documents 0 to 9, of which the last is large, and a function that counts a visit and returns one.
func (s *stage) withDocuments() {
	s.connect(s.central).run(`CREATE TABLE docs (id int PRIMARY KEY, body text); INSERT INTO docs SELECT g, repeat('x', g / 9 * %d) FROM generate_series(0, 9) g`, documentBytes)
	s.connect(s.central).run(`CREATE FUNCTION visit(card bigint, doc int) RETURNS text LANGUAGE sql AS $$
		UPDATE cards SET inspections = (inspections + 1) %% 1000000 WHERE id = card; SELECT body FROM docs WHERE id = doc $$`)
	s.runFor(time.Second)
}

// answersSince returns the bytes of the answers that have been logged since there were so many commits.
func (s *stage) answersSince(commits int) (size int) {
	for _, c := range s.record.accepted[commits:] {
		size += len(c.Answer)
	}
	return size
}

func TestLargeAnswerOfACallIsMadeAtItsGateway(t *testing.T) {
	t.Parallel()
	for _, rows := range []int{1 << 20, 64 << 20} { // The smaller table of rows keeps no large document.
		script(t, func(s *stage) {
			const visit = "SELECT visit($1, $2)"
			s.withDocuments()
			east := s.inLoop(s.connect(s.east), visit, 2, 0)
			before := len(s.record.accepted)
			got := east.call(visit, 1, 9).gets("").value()
			s.expect(len(got) == documentBytes, "the answer is whole")
			s.expect(countersOf(s.east).CallsSentBack.Load() == 1, "it was a call")
			s.expect(s.answersSince(before) == 0, "the log has no answer")
			s.expect(east.run("SELECT inspections FROM cards WHERE id = 1") == "1", "it has committed once")

			for range 10 {
				east.call(visit, 1, 9).gets("")
			}
			calls := countersOf(s.east).Calls.Load()
			east.repeat(visit, 1, 9)
			s.expect(countersOf(s.east).Calls.Load() == calls, "a template with large answers stays at its gateway")
		}, withSQL, func(s *shape) { s.rows = adjudicator.RowLimitsFor(rows) })
	}
}

// visitTogether has many clients at east send a statement at the same moment.
func (s *stage) visitTogether(clients int, text string) {
	var all []*terminal
	for range clients {
		all = append(all, s.connect(s.east))
	}
	for _, t := range all {
		t.send(text)
	}
	for _, t := range all {
		t.gets("")
	}
	got := all[0].run("SELECT inspections FROM cards WHERE id = 1")
	s.expect(got == fmt.Sprint(clients), "each has committed once, but the sum is %s", got)
}

// mostLoggedWithin returns the most bytes that the commits after the first so many have in any span of time.
func (s *stage) mostLoggedWithin(span time.Duration, commits int) (most int) {
	all := s.record.accepted[commits:]
	for i, first := range all {
		size := 0
		for _, c := range all[i:] {
			if c.Timestamp.Sub(first.Timestamp) < span {
				size += len(c.Answer)
				for _, w := range c.Writes {
					size += len(w.Value)
				}
			}
		}
		most = max(most, size)
	}
	return most
}

func TestLargeAnswersOfAHotRowWaitForTheLinksAlone(t *testing.T) {
	t.Parallel()
	for _, threads := range []shortcut.Mode{shortcut.Off, shortcut.Forced} {
		script(t, func(s *stage) {
			const clients = 50
			s.withDocuments()
			before := len(s.record.accepted)
			s.visitTogether(clients, "SELECT visit(1, 9)")
			s.expect(s.adjudicator().counters().Conflicts.Load() == 0, "none has to take turns")
			most := s.mostLoggedWithin(20*ms, before) / documentBytes
			s.expect(most > 10 && most < clients/2, "a window of answers is logged at a time, and not %d", most)
		}, withSQL, func(s *shape) { s.shortcuts[shortcut.Threads] = threads })
	}
}

func TestWindowOfLargeAnswersOpensOnFreeLinks(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients = 40
		s.withDocuments()
		before := len(s.record.accepted)
		for range 4 {
			s.connect(s.central).run("UPDATE cards SET inspections = 0 WHERE id = 1")
			s.visitTogether(clients, "SELECT visit(1, 9)")
		}
		most := s.mostLoggedWithin(20*ms, before) / documentBytes
		s.expect(most > clients/2, "the window has grown, but it holds %d answers", most)
	}, withSQL)
}

// countRequestBytes counts what east sends to the adjudicator from now on.
func (s *stage) countRequestBytes() *int { return s.countStreamBytes(s.east, s.central) }

func (s *stage) countStreamBytes(from, to *machine) *int {
	sent := new(int)
	s.hinder(hindrance{from: only(from), to: only(to), only: func(e *transport.Envelope) bool {
		if p, is := e.Message.(*transport.Packet); is {
			*sent += len(p.Data)
		}
		return false
	}})
	return sent
}

func TestRequestsBringOnlySoManyRows(t *testing.T) {
	t.Parallel()
	for _, read := range []string{"id = 9", "id > 8"} {
		script(t, func(s *stage) {
			const clients = 50
			s.withDocuments()
			sent := s.countRequestBytes()
			s.visitTogether(clients, "UPDATE cards SET inspections = inspections + (SELECT length(body) / 40000 FROM docs WHERE "+read+") WHERE id = 1 RETURNING inspections")
			s.expect(*sent > documentBytes && *sent < clients*documentBytes/4, "a few requests bring the document, but they have %d bytes", *sent)
			s.expect(s.adjudicator().counters().Conflicts.Load() == 0, "the others are run again all the same")
		}, withSQL)
	}
}

const measure = "UPDATE cards SET inspections = inspections + sign(length($1))::int WHERE id = 1"

var wideArgument = strings.Repeat("x", 30_000)

func TestWideRequestsWaitAtTheirGateway(t *testing.T) {
	t.Parallel()
	const clients = 60
	for _, calls := range []shortcut.Mode{shortcut.Off, shortcut.Forced} {
		script(t, func(s *stage) {
			var all []*terminal
			for range clients {
				all = append(all, s.connect(s.east).repeat(measure, ""))
			}
			narrow, other, sent := s.connect(s.east), s.connect(s.east), s.countRequestBytes()
			for _, t := range all {
				t.call(measure, wideArgument)
			}
			s.runFor(30 * ms)
			s.expect(*sent > len(wideArgument) && *sent < txn.UsualSizes.LeastWindow/3+len(wideArgument), "a window is sent, and not %d bytes", *sent)
			narrow.call(inspectCard, 2)
			s.within(100*ms, "a narrow request commits", func() bool { return !narrow.waiting() })
			other.call(measure+" + 2", wideArgument).gets("")
			for _, t := range all {
				t.gets("")
			}
			got := narrow.run("SELECT inspections FROM cards WHERE id = 1")
			s.expect(got == fmt.Sprint(clients), "each has committed once, but the sum is %s", got)
		}, withSQL, func(s *shape) { s.shortcuts[shortcut.Calls] = calls })
	}
}

func TestWideRequestsThatWaitForALockLetItsHolderCommit(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		s.withDocuments()
		var all []*terminal
		for range 40 {
			all = append(all, s.connect(s.east))
		}
		holder := s.connect(s.east)
		holder.run("BEGIN; SELECT 1 FROM cards WHERE id = 1 FOR UPDATE; UPDATE docs SET body = body || 'y' WHERE id = 9")
		for _, t := range all {
			t.call(measure, wideArgument)
		}
		s.runFor(300 * ms)
		holder.send("COMMIT")
		s.within(200*ms, "the holder commits", func() bool { return !holder.waiting() })
		for _, t := range append(all, holder) {
			t.gets("")
		}
	}, withSQL)
}

func TestCallsWriteOnlySoManyWideRows(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients, touch = 50, "UPDATE docs SET body = body || 'y' WHERE id = $1"
		s.withDocuments()
		var all []*terminal
		for range clients {
			all = append(all, s.inLoop(s.connect(s.east), touch, 0))
		}
		for _, t := range all {
			t.call(touch, 9)
		}
		for _, t := range all {
			t.gets("")
		}
		s.expect(countersOf(s.east).CallsSentBack.Load() > clients/4, "many are left to their gateway's window")
		got := all[0].run("SELECT length(body) FROM docs WHERE id = 9")
		s.expect(got == fmt.Sprint(documentBytes+clients), "each has committed once, but the length is %s", got)
	}, withSQL)
}

func TestCallsWriteOnlySoManyNarrowRows(t *testing.T) {
	t.Parallel()
	for _, threads := range []shortcut.Mode{shortcut.Off, shortcut.Forced} {
		script(t, func(s *stage) {
			const clients, rows, rowBytes = 50, 12, 3000
			const touch = "UPDATE notes SET n = n + 1 WHERE id = ANY($1::int[])"
			owner := s.connect(s.central)
			owner.run("CREATE TABLE notes (id int PRIMARY KEY, n int, body text); INSERT INTO notes SELECT g, 0, repeat('x', %d) FROM generate_series(0, %d) g", rowBytes, clients*rows)
			s.runFor(time.Second)
			var all []*terminal
			for range clients {
				all = append(all, s.inLoop(s.connect(s.east), touch, "{0}"))
			}
			before := len(s.record.accepted)
			for i, t := range all {
				var ids []string
				for row := range rows {
					ids = append(ids, fmt.Sprint(1+i*rows+row))
				}
				t.call(touch, "{"+strings.Join(ids, ",")+"}")
			}
			for _, t := range all {
				t.gets("")
			}
			most := s.mostLoggedWithin(20*ms, before) / (rows * rowBytes)
			s.expect(most < clients/2, "a window of them is logged at a time, and not %d", most)
			got := owner.run("SELECT count(*) FROM notes WHERE id > 0 AND n = 1")
			s.expect(got == fmt.Sprint(clients*rows), "each has committed once, but only %s rows show that", got)
		}, withSQL, func(s *shape) { s.shortcuts[shortcut.Threads] = threads })
	}
}

func TestWideLockRequestsWaitAtTheirGateway(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		const clients, count, keyBytes = 8, 400, 1000
		s.connect(s.central).run("CREATE TABLE urls (url text PRIMARY KEY); INSERT INTO urls SELECT g || repeat('x', %d) FROM generate_series(1, %d) g", keyBytes, count)
		s.runFor(time.Second)
		var all []*terminal
		for range clients {
			all = append(all, s.connect(s.east))
		}
		sent, most := s.countRequestBytes(), 0
		for _, t := range all {
			t.send("BEGIN; SELECT count(*) FROM (SELECT FROM urls FOR SHARE) u; ROLLBACK")
		}
		for slices.ContainsFunc(all, (*terminal).waiting) {
			*sent = 0
			s.runFor(20 * ms)
			most = max(most, *sent)
		}
		for _, t := range all {
			t.gets("")
		}
		s.expect(most > count*keyBytes && most < clients*count*keyBytes/2, "a window is sent at a time, and not %d bytes", most)
	}, withSQL)
}
