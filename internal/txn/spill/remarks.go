package spill

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
)

// SetRemark sets the Remark of the write that has just been added, before anything has read it.
func (l *Log) SetRemark(remark []byte) {
	l.newest = append(binary.AppendUvarint(l.newest[:len(l.newest)-1], uint64(len(remark))), remark...)
	l.resizeLast()
}

// Remarked returns in their order the records with a Remark that have not been undone. More may be added meanwhile, and are left out.
func (l *Log) Remarked() iter.Seq2[*Record, error] {
	return func(yield func(*Record, error) bool) {
		type numbered struct {
			number int
			data   []byte
		}
		var r Record
		var run []numbered
		newest, first := l.newest, 0
		for _, end := range l.runEnds {
			for run = run[:0]; first < end; first++ {
				data, err := l.read(first)
				if err != nil {
					yield(nil, err)
					return
				}
				for len(data) > 0 {
					rest := r.parse(data)
					if l.isRemarked(&r) {
						run = append(run, numbered{r.Number, data})
					}
					data = rest
				}
			}
			slices.SortFunc(run, func(x, y numbered) int { return cmp.Compare(x.number, y.number) })
			for _, n := range run {
				if r.parse(n.data); !yield(&r, nil) {
					return
				}
			}
		}
		for len(newest) > 0 {
			if newest = r.parse(newest[4:]); l.isRemarked(&r) && !yield(&r, nil) {
				return
			}
		}
	}
}

func (l *Log) isRemarked(r *Record) bool { return len(r.Remark) > 0 && !l.undone.has(r.Number) }
