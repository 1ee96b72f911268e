package txn

import (
	"errors"
	"math"
	"testing"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/recent"
	"tidewater/internal/storage/store"
)

var errBroken = errors.New("the read has failed")

// breaking is a backing whose reads fail once it has served so many. Each of its rows leads to another.
type breaking struct {
	*accepted
	serves *int
}

func (b breaking) serve() error {
	if *b.serves--; *b.serves < 0 {
		return errBroken
	}
	return nil
}

func (b breaking) Prefetches() bool                       { return true }
func (b breaking) fill([]recent.Row) error                { return b.serve() }
func (b breaking) fillWithin(_ []recent.Row, _ int) error { return b.serve() }

func (b breaking) scan(q *store.Scan, filter []byte) (store.Page, error) {
	if err := b.serve(); err != nil {
		return store.Page{}, err
	}
	return b.accepted.scan(q, filter)
}

// A rerun takes what a request brings for the truth. So wherever a scan breaks off, by an error or by a panic, its
// request must cover all that it visited, and must not tell of any row or absence that it has not seen.
func TestWhatWasNotReadIsNotSentAsRead(t *testing.T) {
	index := rows{}
	for n := range 10 {
		index[n] = string(keys.Append(nil, keys.FirstUserTable+1, []byte{byte(n)}))
	}
	g := newTestGateway(t)
	for variant := range 8 {
		opts, panics := ScanOptions{Reverse: variant&1 != 0, Leads: variant&2 != 0}, variant&4 != 0
		for serves, err := 0, errBroken; err != nil; serves++ {
			s, left := g.newSession(), serves
			s.attempt.reset(breaking{&accepted{source: index, attempt: &s.attempt, allowed: math.MaxInt}, &left})
			var visited []keys.Key
			func() {
				defer func() { _ = recover() }()
				err = s.Scan(keys.Span{Table: keys.FirstUserTable}, opts, func(key keys.Key, value []byte) (bool, error) {
					visited = append(visited, key)
					_, err := s.Get(value, Plain)
					if err != nil && panics {
						panic(err)
					}
					return true, err
				})
			}()
			request := s.request(Serializable, []byte{})
			sent := request.Spans[0]
			if sent.Bare != (err != nil) || !sent.Bare && len(sent.Rows) != len(index) {
				t.Errorf("variant %d: after %d reads and the error %v, %d rows are sent, and Bare is %v", variant, serves, err, len(sent.Rows), sent.Bare)
			}
			for _, key := range visited {
				if !sent.Span.Contains(key) {
					t.Errorf("variant %d: after %d reads, a row that was visited is not checked", variant, serves)
				}
			}
			if len(request.Accesses) > len(visited) {
				t.Errorf("variant %d: after %d reads, %d rows are sent for %d entries", variant, serves, len(request.Accesses), len(visited))
			}
		}
	}
}
