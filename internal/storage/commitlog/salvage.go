package commitlog

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"tidewater/internal/base/clock"
)

// No entry is as large as maxEntry, or closes a timestamp that is maxStep after the last. These
// only spare the checksum of most garbage.
const (
	maxEntry = 256 << 20
	maxStep  = 10 * 365 * 24 * time.Hour
)

// tornStep is how soon after the last entry a torn one is expected. Garbage must not pass for one, and hide all that follows.
const tornStep = time.Hour

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// findFragments returns the whole entries that follow the first damage in a segment, which has these before it.
// A hole in a write that was never synced is no damage.
func findFragments(s *segment, places []place, data []byte) (fragments []*fragment) {
	// begin is where the first missing entry lay, if that is known.
	whole := s.wholeThrough(places, data)
	begin, known, closed := int(whole.offset), true, whole.closed
	for bad := begin; ; {
		next, adjacent := s.skipDamage(data, bad, closed)
		if next == len(data) || int64(next) > s.mayBeSynced().offset {
			return fragments
		}
		if bad == s.headerAt {
			begin, known = next, adjacent // The damage began in the header, whose size is not known otherwise.
		}
		g := &fragment{path: s.path, owner: s.owner, places: parseEntries(data, next, closed), from: s.first + uint64(len(places)), gap: unknownGap}
		if known {
			g.gap = int64(next - begin)
		}
		// A later process may have voted for some entries of the hole, which it had fetched again.
		g.unvoted = s.tornAfter(point{int64(bad), max(closed, g.closed()-1)})
		fragments, bad, closed = append(fragments, g), g.places[len(g.places)-1].end(), g.closed()
	}
}

// wholeThrough returns the end of the last of some entries, or else of the header if that is whole.
func (s *segment) wholeThrough(places []place, data []byte) point {
	if len(places) > 0 {
		return point{int64(places[len(places)-1].end()), places[len(places)-1].closed}
	}
	if header, _, ok := nextRecord(data[s.headerAt:]); ok {
		return point{int64(s.headerAt + recordHeader + len(header)), s.after}
	}
	return point{int64(s.headerAt), s.after}
}

func (p place) end() int { return int(p.offset) + recordHeader + int(p.size) }

// skipDamage returns the offset of the first whole entry after a bad record, or the size of the data if there is
// none. adjacent says that nothing else lies between. closed is the last closed timestamp before the record.
//
// A row may look like a record, and a power loss often tears an entry. So nothing is looked for inside
// a record that begins as an entry should, unless its checksum or the mark shows that its length is wrong.
func (s *segment) skipDamage(data []byte, bad int, closed clock.Timestamp) (next int, adjacent bool) {
	beginsEntry := func(at int, step time.Duration) bool {
		if len(data)-at < recordHeader+emptyEntry {
			return false
		}
		size, ts := binary.LittleEndian.Uint32(data[at:]), Entry(data[at+recordHeader:]).Closed()
		return emptyEntry <= size && size < maxEntry && ts >= closed && (closed == 0 || ts.Sub(closed) < step)
	}
	if len(data)-bad < recordHeader {
		return len(data), false
	}
	body := bad + recordHeader
	stated, wanted := body+int(binary.LittleEndian.Uint32(data[bad:])), binary.LittleEndian.Uint32(data[bad+4:])^checksumSalt
	// A bad timestamp leaves a good length, which is known by the entry at its end.
	trusted := bad > s.headerAt && beginsEntry(bad, tornStep) || stated < len(data) && beginsEntry(stated, maxStep)
	if synced := int(s.mayBeSynced().offset); s.mark != nil && bad < synced && synced < stated {
		trusted = trusted && hasPrefixWithChecksum(data[body:], wanted) // Only that can still tell where it ends.
	}
	sum := uint32(0)
	for next = body + 1; next < len(data); next++ {
		// The checksum is tried at every byte, since the record that follows may be damaged too.
		sum = crc32.Update(sum, castagnoli, data[next-1:next])
		trusted = trusted && sum != wanted
		if trusted && next < stated || !beginsEntry(next, maxStep) {
			continue
		}
		if _, _, whole := nextRecord(data[next:]); whole {
			return next, next == stated || sum == wanted
		}
	}
	return len(data), false
}

func hasPrefixWithChecksum(data []byte, wanted uint32) bool {
	for i, sum := 0, uint32(0); i < len(data); i++ {
		if sum = crc32.Update(sum, castagnoli, data[i:i+1]); sum == wanted {
			return true
		}
	}
	return false
}
