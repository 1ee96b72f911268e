package check

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"slices"
	"time"

	"tidewater/internal/harness/check/history"
)

const (
	// commitsPerPage lets a site that needs a round trip for each page keep up with another load.
	commitsPerPage = 20000
	digestPrime    = 1099511628211
	feedGap        = 200 * time.Millisecond
)

// feedReader reads tidewater.changes at one site. It keeps up during the run, so that it sees the
// order while faults are in force, and before old history is trimmed.
type feedReader struct {
	*client
	nodes    []*node // the site's
	idle     bool    // it reads only the final rows
	detailed bool    // it keeps each commit's appends, which one site is enough for
	after    int64   // the timestamp of the last commit read
	feed     history.Feed
	// others digests, in order, the commits of another load since the check's last. It goes into the
	// digest of the check's next, so the sites are compared on those too, without a record of each.
	others uint64
}

func (f *feedReader) follow(ctx context.Context) {
	for sleep(ctx, feedGap) {
		f.catchUp(ctx)
	}
}

// catchUp reads to the end of the order, and reports whether it got there.
func (f *feedReader) catchUp(ctx context.Context) bool {
	if f.idle {
		return true
	}
	for ctx.Err() == nil {
		begin := f.rec.now()
		rows, err := f.query("changes", fmt.Sprintf(
			"SELECT commit_ts, start_ts, name, table_name, op, key, new_row FROM tidewater.changes(%d, %d)", f.after, commitsPerPage))
		if err != nil {
			f.moveTo(oneOf(f.rng, f.nodes...))
			return false
		}
		if f.addPage(rows) < commitsPerPage {
			f.feed.Heads = append(f.feed.Heads, history.Head{Begin: begin, TS: f.after})
			return true
		}
	}
	return false
}

// addPage takes in a page, which holds whole commits, and returns their number.
func (f *feedReader) addPage(rows [][][]byte) (commits int) {
	for ; len(rows) > 0; commits++ {
		first := rows[0]
		c, own := history.Commit{TS: number(first[0]), StartTS: number(first[1]), Name: string(first[2])}, false
		for ; len(rows) > 0 && bytes.Equal(rows[0][0], first[0]); rows = rows[1:] {
			own = own || bytes.HasPrefix(rows[0][3], []byte("check_"))
			f.addRow(&c, rows[0])
		}
		if c.TS <= f.after {
			f.rec.notice(history.OneOrder, "%s shows commit %d after commit %d", f.feed.Site, c.TS, f.after)
		}
		f.after = c.TS
		if !own {
			f.others = f.others*digestPrime + c.Digest
			continue
		}
		c.Digest, f.others = c.Digest+f.others*digestPrime, 0
		f.feed.Commits = append(f.feed.Commits, c)
	}
	return commits
}

// addRow adds a row to its commit's digest, and at the detailed site also to the commit's appends.
func (f *feedReader) addRow(c *history.Commit, row [][]byte) {
	hash := fnv.New64a()
	hash.Write(bytes.Join(row, []byte{0}))
	c.Digest += hash.Sum64() // a sum, because the contract gives a commit's rows no order

	table, op := string(row[3]), string(row[4])
	if f.detailed && table == "check_mirrors" {
		c.MirrorRows++
	}
	if !f.detailed || !slices.Contains([]string{"check_lists", "check_seats", "check_pairs"}, table) {
		return
	}
	var key, value struct {
		K, Claimant, Seat, Latest int64
		Items, First, Second      string
	}
	right := json.Unmarshal(row[5], &key) == nil && json.Unmarshal(row[6], &value) == nil &&
		key.K == value.K && key.Claimant == value.Claimant
	written := history.Append{Key: history.Key(-value.Seat), Len: 1, Writer: history.TxnID(value.Claimant)}
	// A row is inserted with its first element, and the two lists of a pair count together.
	elements := 1
	if table != "check_seats" {
		key, items := history.Key(value.K), value.Items
		if table == "check_pairs" {
			key, items = history.Key(value.Latest), value.First
			if key >= history.SecondOfPair {
				items = value.Second
			}
		}
		list := history.Saw(key, parseList([]byte(items)))
		written = history.Append{Key: list.Key, Len: list.Min, Writer: list.Last}
		elements = len(parseList([]byte(value.Items + value.First + value.Second)))
	}
	if !right || elements == 1 && op != "insert" || elements != 1 && op != "update" {
		f.rec.notice(history.OneOrder, "the changes at %s show %q, which no client wrote", f.node.Name, row)
	}
	c.Appends = append(c.Appends, written)
}
