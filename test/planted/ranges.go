package main

// These lie in what lets an adjudicator's threads decide at once.
func init() {
	bugs = append(bugs, []bug{
		{name: "thread-ignores-later-writes", edits: []edit{
			{"adjudicator/overlay.go", "		if s.has(e.hash) {", "		if false {"},
		}},
		{name: "thread-checks-only-what-it-writes", edits: []edit{
			{"adjudicator/overlay.go", "v.reads.add(hash)", ""},
		}},
		{name: "thread-ignores-later-writes-to-its-spans", edits: []edit{
			{"adjudicator/overlay.go", "v.reads.addSpan(span)", ""},
		}},
		{name: "thread-scans-without-its-stretch", edits: []edit{
			{"adjudicator/overlay.go", "len(newer) > 0 {", "len(newer) < 0 {"},
		}},
		{name: "request-is-not-checked-against-its-stretch", edits: []edit{
			{"adjudicator/thread.go", "range v.versions(item.key, item.hash)", "range v.versions(item.key, 1)"},
		}},
		{name: "thread-ignores-locks", edits: []edit{
			{"adjudicator/thread.go", "yields := !spoiled &&", "yields := spoiled &&"},
		}},
		{name: "thread-reads-the-clock-before-an-earlier-holder", edits: []edit{
			{"adjudicator/overlay.go", "if s.clock && (", "if false && ("},
		}},
		{name: "thread-starts-above-a-later-clock", edits: []edit{
			{"adjudicator/thread.go", "c.Start = th.overlay.last", ""},
		}},
	}...)
}
