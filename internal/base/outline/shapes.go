package outline

import "tidewater/internal/base/keys"

// maxSplit is the longest first column that is looked for.
const maxSplit = 48

// shapes finds where keys' first columns end. A key does not say so, but its bucket is that column's hash. By chance it is also that of
// one other part in 256, and such false tails would lie all over. So those keys go by what the others have shown.
// A wrong answer only makes an outline cover more.
type shapes struct {
	// splits has the last for keys of each length and first byte, and tailLengths a bit for each length of a tail.
	splits      [256]uint8
	tailLengths uint64
}

func (s *shapes) guess(columns []byte) *uint8 {
	if len(columns) == 0 {
		return &s.splits[0]
	}
	return &s.splits[uint8(37*len(columns))+columns[0]]
}

// split returns the length of a key's first column, or 0.
func (s *shapes) split(key keys.Key) (split int) {
	columns := key.Columns()
	guess, matches := s.guess(columns), 0
	if 0 < *guess && int(*guess) <= len(columns) && keys.BucketOf(columns[:*guess]) == key.Bucket() {
		return int(*guess)
	}
	for end := 1; end <= min(len(columns), maxSplit); end++ {
		if keys.BucketOf(columns[:end]) != key.Bucket() {
			continue
		}
		if matches++; matches == 1 || s.tailLengths>>(len(columns)-end)&1 != 0 {
			split = end
		}
	}
	if matches == 1 {
		*guess, s.tailLengths = uint8(split), s.tailLengths|1<<(len(columns)-split)
	}
	return split
}
