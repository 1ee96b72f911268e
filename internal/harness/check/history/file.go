package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
)

// line is one line of a saved history. The long lists get a line for each element, so that grep
// finds a transaction and no single JSON value grows with the run.
type line struct {
	Run    *History `json:",omitempty"` // the first line: everything but the lists below
	Txn    *Txn     `json:",omitempty"`
	Feed   int      `json:",omitempty"`
	Commit *Commit  `json:",omitempty"`
	Final  *State   `json:",omitempty"`
}

// Save writes h to path as gzipped lines of JSON.
func (h *History) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return fmt.Errorf("save the history: %w", err)
	}
	zip := gzip.NewWriter(file)
	encoder := json.NewEncoder(zip)
	put := func(l line) {
		if err == nil {
			err = encoder.Encode(l)
		}
	}

	run := *h
	run.Txns, run.Final, run.Feeds = nil, nil, nil
	for _, feed := range h.Feeds {
		run.Feeds = append(run.Feeds, Feed{Site: feed.Site, Heads: feed.Heads})
	}
	put(line{Run: &run})
	for i := range h.Txns {
		put(line{Txn: &h.Txns[i]})
	}
	for f, feed := range h.Feeds {
		for i := range feed.Commits {
			put(line{Feed: f, Commit: &feed.Commits[i]})
		}
	}
	for i := range h.Final {
		put(line{Final: &h.Final[i]})
	}
	if err := errors.Join(err, zip.Close(), file.Close()); err != nil {
		return fmt.Errorf("save the history to %s: %w", path, err)
	}
	return nil
}

// Load reads a history that Save wrote.
func Load(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load a history: %w", err)
	}
	defer file.Close()
	h, err := decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a history that tidewater check saved: %w", path, err)
	}
	return h, nil
}

func decode(r io.Reader) (*History, error) {
	zip, err := gzip.NewReader(r)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(zip)
	var h *History
	for number := 1; ; number++ {
		var l line
		switch err := decoder.Decode(&l); {
		case err == io.EOF && h != nil:
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", number, err)
		case h == nil && l.Run != nil:
			h = l.Run
		case h != nil && l.Txn != nil && int(l.Txn.ID) == len(h.Txns)+1:
			h.Txns = append(h.Txns, *l.Txn)
		case h != nil && l.Commit != nil && l.Feed >= 0 && l.Feed < len(h.Feeds):
			h.Feeds[l.Feed].Commits = append(h.Feeds[l.Feed].Commits, *l.Commit)
		case h != nil && l.Final != nil:
			h.Final = append(h.Final, *l.Final)
		default:
			return nil, fmt.Errorf("line %d is out of place", number)
		}
	}
}
