package exec

import "time"

// Figures is what EXPLAIN ANALYZE shows of one step. Only a plan that is compiled for one run may have any.
type Figures struct {
	Loops, Rows int64
	// First is the time until the first row of each loop, and Total until its end. Neither has what later steps did with the rows.
	First, Total time.Duration

	resumed    time.Time
	rowsBefore int64
}

// Measure counts the rows of input, and times them.
func (m *Figures) Measure(input Source) Source {
	return func(next Step) Step {
		run := input(func(f *Frame) bool {
			m.pause()
			m.Rows++
			more := next(f)
			m.resumed = time.Now()
			return more
		})
		return func(f *Frame) bool {
			m.Loops, m.rowsBefore, m.resumed = m.Loops+1, m.Rows, time.Now()
			more := run(f)
			m.pause()
			return more
		}
	}
}

func (m *Figures) pause() {
	took := time.Since(m.resumed)
	if m.Total += took; m.Rows == m.rowsBefore {
		m.First += took
	}
}
