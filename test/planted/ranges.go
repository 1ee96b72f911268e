package main

// These lie in what lets an adjudicator's threads decide at once.
func init() {
	const order, view, thread = "adjudicator/order/order.go", "adjudicator/order/view.go", "adjudicator/thread.go"
	bugs = append(bugs, []bug{
		{name: "thread-ignores-later-writes", edits: []edit{
			{order, "if o.newer(r, since) != nil {", "if o.newer(r, math.MaxInt64) != nil {"},
		}},
		{name: "thread-checks-only-what-it-writes", edits: []edit{
			{view, "v.reads, v.found = append(v.reads, r), append(v.found, value)", ""},
		}},
		{name: "thread-ignores-later-writes-to-its-spans", edits: []edit{
			{view, "v.spans = append(v.spans, span)", ""},
		}},
		{name: "thread-scans-without-its-round", edits: []edit{
			{thread, "len(newer) > 0 {", "len(newer) < 0 {"},
		}},
		{name: "thread-leaves-a-delta-on-the-old-value", edits: []edit{
			{order, "		if is == nil {", "		if is == nil || is.Value != nil {"},
		}},
		{name: "thread-adds-to-a-row-that-it-has-looked-at", edits: []edit{
			{"txn/flattx.go", "row.uses == 2 &&", ""},
		}},
		{name: "thread-catches-up-over-what-it-has-read", edits: []edit{
			{view, "v.order.unchanged(v.reads, v.spans, v.AsOf)", "v.order.unchanged(v.reads, v.spans, last)"},
		}},
		{name: "thread-ignores-locks", edits: []edit{
			{thread, "case t.mustYield(c.client(), a.Writes, a.Locked):", "case c == nil:"},
		}},
		{name: "thread-reads-the-clock-before-an-earlier-holder", edits: []edit{
			{order, "|| a.readClock && o.", "|| false && o."},
		}},
		{name: "thread-starts-above-a-later-clock", edits: []edit{
			{view, "a.Start, deltas = v.AsOf, nil", "deltas = nil"},
		}},
	}...)
}
