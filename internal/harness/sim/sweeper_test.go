package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/keys"
	"tidewater/internal/base/pgerr"
	"tidewater/internal/txn"
)

// A sweeper is told false, and writes for that reason. The name then commits, and a survey moves the sweeper's snapshot past it.
func TestSnapshotThatMovesDoesNotPassANameBy(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		var told txn.Committed
		var fare *operation
		err := s.converse(s.west, func(c *client) error {
			return c.run(t, func(tx txn.Tx) (err error) {
				if told, err = tx.Outcomes("fare"); err != nil || len(told) > 0 {
					return err
				}
				if err := tx.Write(keys.Insert, rowKey(claimTable, 1), []byte{1}); err != nil {
					return err
				}
				if fare == nil {
					fare = s.submit(s.east, request{steps: []step{credit(9)}, Options: txn.Options{Name: "fare"}})
				}
				c.sleep(time.Second)
				v := tx.Surveyor()
				survey := v.Begin()
				v.End(survey, nil)
				v.Stands(survey)
				return v.CatchUp([]txn.Watch{{Table: claimTable, Rewrites: true}})
			})
		})
		s.gets(fare, "")
		s.expect(err == nil && len(told) > 0, "the run that counts is told of the commit, but it got %v and %v", told, err)
	})
}

// A sweeper's first run asks after requests whose deadline is then extended.
func TestLostRunForbidsNoNameWhateverItGoesOnTo(t *testing.T) {
	t.Parallel()
	many := []string{"fare"}
	for i := range 400 {
		many = append(many, fmt.Sprint(strings.Repeat("x", 900), i))
	}
	for name, questions := range map[string][][]string{"a signal or a setval": {{"fare"}, nil}, "many names": {many}} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				var extension *operation
				sweep := func(c *client) error {
					return c.run(t, func(tx txn.Tx) error {
						extended, err := tx.Get(rowKey(claimTable, 1), txn.Plain)
						if err != nil || extended != nil {
							return err
						}
						for _, names := range questions {
							if _, err := tx.Outcomes(names...); err != nil {
								return err
							}
						}
						if extension == nil {
							extension = s.submit(s.central, request{steps: []step{{kind: claim, row: 1}}})
						}
						c.sleep(time.Second)
						return tx.Write(keys.Insert, rowKey(claimTable, 2), []byte{1})
					})
				}
				s.expect(s.converse(s.west, sweep) == nil, "the sweeper ends")
				s.gets(extension, "")
				s.expectFreeName("fare")
			})
		})
	}
	t.Run("one that counts forbids them all", func(t *testing.T) {
		script(t, func(s *stage) {
			err := s.converse(s.west, func(c *client) error {
				return c.run(t, func(tx txn.Tx) error {
					if _, err := tx.Outcomes(many...); err != nil {
						return err
					}
					return tx.Write(keys.Insert, rowKey(claimTable, 2), []byte{1})
				})
			})
			s.expect(err == nil, "the sweeper ends, and does not get %v", err)
			s.gets(s.submit(s.east, request{steps: []step{credit(9)}, Options: txn.Options{Name: many[400]}}), pgerr.UniqueViolation)
		})
	})
}

// A join asks after a few names again and again. Together the questions are longer than a role's allowance.
func TestNameThatIsAskedOftenCountsOnce(t *testing.T) {
	t.Parallel()
	script(t, func(s *stage) {
		names := slices.Repeat([]string{strings.Repeat("x", 1000)}, 1000)
		err := s.converse(s.west, func(c *client) error {
			return c.run(t, func(tx txn.Tx) error {
				for range 40 {
					if _, err := tx.Outcomes(names...); err != nil {
						return err
					}
				}
				return tx.Write(keys.Insert, rowKey(claimTable, 2), []byte{1})
			})
		})
		s.expect(err == nil, "one name is within the limit, but the sweeper got %v", err)
		s.gets(s.submit(s.east, request{steps: []step{credit(9)}, Options: txn.Options{Name: names[0]}}), pgerr.UniqueViolation)
	})
}
