package node

import "tidewater/internal/storage/store"

func (s scrape) background(p *process) {
	c := store.CountersOf(p.engine)
	s.gauge("background_share", "Share of their full speed at which merges, copies and other background work may go.", p.board.Budget.Current())
	s.gauge("store_runs", "Sorted runs in the store, in each of which a read may have to look.", float64(c.Runs.Load()))
	s.gauge("store_large_merges", "Merges of over 128 MiB that are at work. The nodes of a site take turns with those.", float64(c.LargeMerges.Load()))
	s.counter("store_written_bytes", "Bytes that the store has written for commits and copies.", &c.Written)
	s.counter("store_merged_bytes", "Bytes that the store's merges have written again.", &c.Merged)
	s.counter("store_moved_bytes", "Bytes that the store's merges have left in their files.", &c.Moved)
}
