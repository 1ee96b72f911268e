package check

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"

	"tidewater/internal/harness/check/history"
)

const rowsPerPage = 5000

// readFinal reads every site's rows and the end of its changes. A transaction whose client gave up
// may still commit, so it repeats until none of the check's commits fell between the reads.
// Another load may go on meanwhile. It returns nil if ctx ends first.
func (r *run) readFinal(ctx context.Context, readers []*feedReader) []history.State {
	catchUp := func() (commits int, ok bool) {
		// All at once, or under another load each would fall behind while the others caught up.
		reached := make([]bool, len(readers))
		var sites sync.WaitGroup
		for i, f := range readers {
			sites.Go(func() { reached[i] = f.catchUp(ctx) })
		}
		sites.Wait()
		for _, f := range readers {
			commits += len(f.feed.Commits)
		}
		return commits, !slices.Contains(reached, false)
	}
	var earlier []history.State
	for ctx.Err() == nil {
		before, ok := catchUp()
		states := make([]history.State, len(readers))
		for i := 0; ok && i < len(readers); i++ {
			states[i], ok = readers[i].readState()
		}
		if !ok {
			continue
		}
		// Without the changes, the sign that nothing moved is that two rounds agree.
		if r.options.NoFeed && !reflect.DeepEqual(states, earlier) {
			earlier = states
			continue
		}
		if after, ok := catchUp(); ok && after == before {
			return states
		}
	}
	return nil
}

func (c *client) readState() (history.State, bool) {
	state := history.State{Site: c.node.Site, Lists: map[history.Key][]history.TxnID{}, Mirrors: map[history.Key][]history.TxnID{}}
	// A second row for one key is appended to the first, where the judge will not miss it.
	readLists := func(table string, into map[history.Key][]history.TxnID) bool {
		return c.readPages("SELECT k, items FROM "+table, "k", func(row [][]byte) {
			key := history.Key(number(row[0]))
			into[key] = append(into[key], parseList(row[1])...)
		})
	}
	ok := readLists("check_lists", state.Lists) && readLists("check_mirrors", state.Mirrors) &&
		c.readPages(pairRows, "k", func(row [][]byte) {
			first, second := listsOf(number(row[0]))
			state.Lists[first] = append(state.Lists[first], parseList(row[1])...)
			state.Lists[second] = append(state.Lists[second], parseList(row[2])...)
		}) &&
		c.readPages("SELECT claimant, seat FROM check_seats", "claimant", func(row [][]byte) {
			seat := history.Key(-number(row[1]))
			state.Lists[seat] = append(state.Lists[seat], history.TxnID(number(row[0])))
		})
	return state, ok
}

// readPages visits every row of a query in order of its first column, which is never negative.
func (c *client) readPages(query, column string, visit func(row [][]byte)) bool {
	for after := int64(-1); ; {
		rows, err := c.query("final read", fmt.Sprintf("%s WHERE %s > %d ORDER BY %s LIMIT %d", query, column, after, column, rowsPerPage))
		if err != nil {
			return false
		}
		for _, row := range rows {
			visit(row)
			after = number(row[0])
		}
		if len(rows) < rowsPerPage {
			return true
		}
	}
}
