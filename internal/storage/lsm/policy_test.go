package lsm

import "testing"

func TestStoresWithOneLoadMergeAtDifferentTimes(t *testing.T) {
	firstMergeAt := map[int]bool{}
	for range 200 {
		var db DB
		db.drawFan()
		var runs []*run
		for end := 0; end == 0; {
			runs = append(runs, &run{size: 1 << 20, standing: new(standing)})
			_, end = pick(append(runs, &run{size: 1 << 30, standing: new(standing)}), garbagePart, fanIn+db.fanOffset)
		}
		if firstMergeAt[len(runs)] = true; len(runs) < fanIn-2 || len(runs) > fanIn+2 {
			t.Fatalf("a merge waited for %d runs", len(runs))
		}
	}
	if len(firstMergeAt) < 3 {
		t.Errorf("all stores merged after one of %v batches", firstMergeAt)
	}
}
