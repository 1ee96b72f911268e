package adjudicator

import "tidewater/internal/base/keys"

// Left to itself, a call waits for memory twice for each row, and for longer than it computes. So the misses of a whole batch are taken
// together before any call runs, in waves. The first has the keys that follow from the arguments. Each later one has the keys that are
// in the rows of the wave before. Nothing here changes the table of rows, or decides anything.

const (
	// maxListed bounds the keys of one call that are looked at before it runs.
	maxListed = 64
	maxWaves  = 4
)

// list finds the keys that follow from a call's arguments, and returns the bucket in which the call is taken to begin.
func (th *thread) list(c *call) keys.Bucket {
	l, first := &th.listed, len(th.listed.Keys)
	if l.Room = maxListed; !c.routine.preparing {
		th.instance(c.routine).keys(c.Arguments, l)
	}
	if c.listed, c.hashes, c.leads = l.Keys[first:], l.Hashes[first:], l.Leads[first:]; len(c.listed) == 0 {
		return keys.Bucket(c.ID * spread)
	}
	return c.listed[0].Bucket()
}

// warm takes the cache misses of a first wave, and of what that leads to.
func (th *thread) warm(wave *keys.List) {
	rows := th.t.rows
	for n := 0; n < maxWaves && len(wave.Keys) > 0; n++ {
		rows.Warm(wave.Hashes)
		th.t.warmFilters(wave.Keys)
		next := &th.waves[n%len(th.waves)]
		next.Reset()
		next.Room = len(wave.Keys) + maxListed
		for i, key := range wave.Keys {
			lead, isEntry := wave.Leads[i], key.Table().Place() != 0
			if lead == nil && !isEntry {
				continue
			}
			switch value := rows.Glance(key, wave.Hashes[i]); {
			case value == nil:
			case !isEntry:
				lead.Follow(value, next)
			case len(value) >= keys.HeaderLen: // An entry of a unique index has its row's key.
				next.Add(value, lead)
			}
		}
		wave = next
	}
}

func (t *term) warmFilters(listed []keys.Key) {
	for _, key := range listed {
		t.rows.WarmFilter(key)
	}
}
