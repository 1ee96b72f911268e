package adjudicator

import (
	"testing"

	"tidewater/internal/adjudicator/rowtable"
	"tidewater/internal/base/actor/actortest"
	"tidewater/internal/base/keys"
)

func TestMissesPayForNoScanOfACompleteFilter(t *testing.T) {
	a, id := &Adjudicator{env: actortest.NewEnv(t)}, rowtable.FilterID{Table: keys.FirstUserTable}
	a.rows = &resident{Table: rowtable.New(0, rowtable.MinBytes)}
	a.rows.BeginFilter(id)
	a.rows.ShowKeys(id, nil, 0, keys.All)
	a.payForPass(purpose{id, true}, pageRows)
	a.payForPass(purpose{rowtable.FilterID{Table: id.Table + 1}, true}, pageRows)
	if paid := a.rows.paid; len(paid) != 1 || paid[0].Table == id.Table {
		t.Errorf("%d passes are paid for, and only the second table needs one", len(paid))
	}
}
