package monitor

import (
	"cmp"
	"context"
	"slices"
	"time"

	"tidewater/internal/adjudicator/reservation"
	"tidewater/internal/sql/advisory"
)

// Connections are those of all nodes, in the order of their ids.
type Connections struct {
	Coverage
	List []Activity
	// claims has, for each advisory or table lock, those who hold it or wait for it.
	claims   map[advisory.Name][]claimant
	byTicket map[reservation.Client]*Activity
}

// Connections asks all nodes for their connections.
func (m *Monitor) Connections(ctx context.Context) (*Connections, error) {
	return share(ctx, m, &m.connectionSurveys, listConnections, connectionsOf)
}

func connectionsOf(s *survey) *Connections {
	all := &Connections{Coverage: s.Coverage}
	for i, a := range s.answers {
		for _, activity := range a.connections {
			activity.Node = s.nodes[i]
			all.List = append(all.List, activity)
		}
	}
	slices.SortFunc(all.List, func(a, b Activity) int { return cmp.Compare(a.ID, b.ID) })
	all.joinLocks(s.answers)
	return all
}

// withID returns several only in the rare case that two nodes have given out one id.
func (c *Connections) withID(id uint32) []Activity {
	first, _ := slices.BinarySearchFunc(c.List, id, func(a Activity, id uint32) int { return cmp.Compare(a.ID, id) })
	end := first
	for end < len(c.List) && c.List[end].ID == id {
		end++
	}
	return c.List[first:end]
}

// Statements are the sums over all nodes, with the greatest Total first.
type Statements struct {
	Coverage
	List []*Statement
	// Since is when the node that has counted for the longest began. Evictions is how often a node's table was full.
	Since     time.Time
	Evictions int64
}

// Statements asks all nodes for their statistics.
func (m *Monitor) Statements(ctx context.Context) (*Statements, error) {
	return share(ctx, m, &m.statementSurveys, listStatements, statementsOf)
}

func statementsOf(s *survey) *Statements {
	all, byKey := &Statements{Coverage: s.Coverage}, map[Key]*Statement{}
	var countedFor time.Duration
	for _, a := range s.answers {
		countedFor, all.Evictions = max(countedFor, a.countedFor), all.Evictions+a.evictions
		for i := range a.statements {
			if sum := byKey[a.statements[i].Key]; sum != nil {
				sum.add(&a.statements[i])
			} else {
				sum = new(a.statements[i])
				byKey[sum.Key], all.List = sum, append(all.List, sum)
			}
		}
	}
	all.Since = s.At.Add(-countedFor)
	slices.SortFunc(all.List, func(a, b *Statement) int { return cmp.Compare(b.Total, a.Total) })
	return all
}
