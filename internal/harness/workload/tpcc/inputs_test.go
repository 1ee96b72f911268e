package tpcc

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Clauses 5.2.3 and 5.5.1.5 give the shares.
func TestShares(t *testing.T) {
	const draws = 100_000
	r := rand.New(rand.NewPCG(1, 1))
	a := App{inUse: size{10, fullItems, fullCustomers}}
	in := inputs{random{r}, a.inUse}
	var kinds [kindStockLevel + 1]float64
	var lines, remoteLines, mistyped, remotePayers, byName float64
	count := func(n *float64, is bool) {
		if is {
			*n++
		}
	}
	for i := range draws {
		kinds[a.Draw(r, 0, i).Kind]++
		o, p := in.newOrder(3), in.payment(3)
		for _, l := range o.lines {
			lines++
			count(&remoteLines, l.supplier != 3)
		}
		count(&mistyped, o.mistyped)
		count(&remotePayers, p.payer.warehouse != 3)
		count(&byName, p.payer.id == 0)
	}
	for name, share := range map[string][2]float64{
		"new orders": {kinds[kindNewOrder], 0.45}, "payments": {kinds[kindPayment], 0.43}, "order statuses": {kinds[kindOrderStatus], 0.04},
		"deliveries": {kinds[kindDelivery], 0.04}, "stock levels": {kinds[kindStockLevel], 0.04}, "lines": {lines, 10},
		"remote lines": {remoteLines, 0.1}, "rollbacks": {mistyped, 0.01}, "remote payers": {remotePayers, 0.15}, "payers by name": {byName, 0.6},
	} {
		if got, want := share[0]/draws, share[1]; math.Abs(got/want-1) > 0.06 {
			t.Errorf("%s: %.4f for each draw, want %v", name, got, want)
		}
	}
	if name := lastName(371); name != "PRICALLYOUGHT" {
		t.Errorf("the last name for 371 is %s", name)
	}
}
