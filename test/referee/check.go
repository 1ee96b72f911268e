package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

const examplesPerKind = 3

// A checker judges one history.
type checker struct {
	*History
	counts   map[string]int // violations, by kind
	examples map[string][]string
	notes    []string

	finals    []*Final                 // those that succeeded
	committed map[*Op]bool             // the writers known to have committed, without asking the database
	snapshot  map[*Op]map[int64]string // the lists that an op saw, less its own appends
}

func check(h *History) *checker {
	c := &checker{History: h, counts: map[string]int{}, examples: map[string][]string{},
		committed: map[*Op]bool{}, snapshot: map[*Op]map[int64]string{}}
	slices.SortStableFunc(c.Ops, func(a, b *Op) int { return cmp.Compare(a.End, b.End) })
	for _, op := range c.Ops {
		c.committed[op] = op.wrote()
	}
	c.checkFinals()
	c.checkLists()
	c.checkCards()
	if !c.Plain {
		c.checkOrder()
	}
	if c.Extras {
		c.checkDeeds()
	}
	if c.Till > 0 {
		c.checkTill()
	}
	c.checkCalls()
	c.checkTurns()
	c.checkFaults()
	c.checkGlances()
	c.checkCalmWaits()
	c.checkDoor()
	c.checkCrowd()
	c.checkRoles()
	c.checkFairness()
	c.checkEnough()
	if b := c.Background; b != nil && b.Err != "" {
		c.violate("background-audit", "%s", b.Err)
	}
	if v := c.Verified; v != nil && !strings.Contains(v.Said, "All copies agree") {
		c.violate("copies-differ", "tidewater verify said: %.600s", v.Said)
	}
	return c
}

func (c *checker) violate(kind, format string, args ...any) {
	example := fmt.Sprintf(format, args...)
	if strings.Contains(example, "{keyshare/") { // counted apart, so that these hide no others
		kind = "keyshare-" + kind
	}
	if c.counts[kind]++; c.counts[kind] <= examplesPerKind {
		c.examples[kind] = append(c.examples[kind], example)
	}
}

func (c *checker) note(format string, args ...any) {
	c.notes = append(c.notes, fmt.Sprintf(format, args...))
}

func (c *checker) count(match func(*Op) bool) int { return len(filter(c.Ops, match)) }

func (c *checker) print(w io.Writer) {
	for _, note := range c.notes {
		fmt.Fprintln(w, note)
	}
	verdict, total, kinds := "PASS", 0, ""
	for _, kind := range slices.Sorted(maps.Keys(c.counts)) {
		for _, example := range c.examples[kind] {
			fmt.Fprintf(w, "VIOLATION %s: %s\n", kind, example)
		}
		verdict, total, kinds = "FAIL", total+c.counts[kind], fmt.Sprintf("%s %s=%d", kinds, kind, c.counts[kind])
	}
	status := map[string]int{}
	for _, op := range c.Ops {
		status[op.Status]++
	}
	fmt.Fprintf(w, "%s seed=%d ok=%d writes=%d failed=%d unknown=%d faults=%d violations=%d%s\n", verdict, c.Seed,
		status[acked], c.count((*Op).wrote), status[failed], status[unknown], len(c.Faults), total, kinds)
}

// checkFinals wants the same rows from every node.
func (c *checker) checkFinals() {
	c.finals = filter(c.Finals, func(f *Final) bool { return f.Code == "" })
	for _, node := range c.Nodes {
		if !slices.ContainsFunc(c.finals, func(f *Final) bool { return f.Node == node }) {
			c.violate("no-final-read", "%s did not show its rows at the end", node)
		}
	}
	for _, f := range c.finals {
		if diff := difference(c.finals[0].Rows, f.Rows); diff != "" {
			c.violate("sites-differ", "%s and %s at the end: %s", c.finals[0].Node, f.Node, diff)
		}
	}
}

func difference(a, b map[int64]string) string {
	for _, rows := range []map[int64]string{a, b} {
		for _, k := range slices.Sorted(maps.Keys(rows)) {
			if a[k] != b[k] {
				return fmt.Sprintf("row %d is %s against %s", k, tail(a[k]), tail(b[k]))
			}
		}
	}
	return ""
}

// checkEnough fails a run whose silence proves nothing.
func (c *checker) checkEnough() {
	need := func(least int, what string, match func(*Op) bool) {
		if n := c.count(match); n < least {
			c.violate("too-little", "%d %s; at least %d are needed", n, what, least)
		}
	}
	need(max(100, int(2*c.Duration/time.Second)), "acknowledged writes", (*Op).wrote)
	for _, site := range c.sites() {
		need(20, "acknowledged writes at "+site, func(o *Op) bool { return o.wrote() && siteOf(o.Node) == site })
		need(10, "answered reads at "+site, func(o *Op) bool {
			return o.Status == acked && !o.mayWrite() && o.Load != "stale" && siteOf(o.Node) == site
		})
	}
	for _, kind := range []string{"list/interactive", "list/statement", "list/function", "list/simple", "list/pipeline",
		"si/interactive", "si/block", "storm/interactive", "card/statement"} {
		need(3, "acknowledged writes of the kind "+kind, func(o *Op) bool { return o.wrote() && o.Load+"/"+o.Form == kind })
	}
	need(10, "answers that chased another site's write", func(o *Op) bool { return o.Chaser && o.answered() })
	if !c.Plain {
		need(50, "answers of tidewater.last_transaction", func(o *Op) bool { return o.Stamped })
		need(3, "reads with tidewater.max_staleness", func(o *Op) bool { return o.Load == "stale" && o.Status == acked })
	}
}
