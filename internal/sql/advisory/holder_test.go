package advisory

import (
	"context"
	"testing"

	"tidewater/internal/pgerr"
)

func TestOneRoleCannotTakeAllOfANodesLocks(t *testing.T) {
	m := NewManager()
	m.current = &lease{holders: map[*Holder]bool{}, ctx: context.Background()}
	askForAll := func(role string) (given int, code pgerr.Code) {
		for h := m.NewHolder(nil, role, nil); ; given++ {
			if _, err := h.ask(Claim{Name: Name{ID: int64(given)}}, false); err != nil {
				return given, pgerr.From(err).Code
			}
		}
	}
	code := pgerr.LimitExceeded
	for connections := 0; code == pgerr.LimitExceeded && connections <= maxClaimsInAll/maxClaims; connections++ {
		_, code = askForAll("hostile")
	}
	if given, _ := askForAll("migrator"); code != pgerr.Overloaded || given != maxClaims {
		t.Errorf("the first role ended with %q, and another then got %d locks", code, given)
	}
}
