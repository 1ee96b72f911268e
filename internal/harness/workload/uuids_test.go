package workload

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

func TestUUIDsStandForRequestsAndHaveNoOrder(t *testing.T) {
	const count = 10_000
	var last []byte
	rises := 0
	for seq := range uint32(count) {
		key := appendUUID(nil, requestID(7, seq))
		if request, valid := requestOf(key); !valid || request != requestID(7, seq) {
			t.Fatalf("%x reads as %d, %v", key, request, valid)
		}
		if bytes.Compare(key, last) > 0 {
			rises++
		}
		last = bytes.Clone(key)
		key[seq%uuidBytes] ^= 1
		if _, valid := requestOf(key); valid {
			t.Fatalf("%x is taken for a request's key", key)
		}
	}
	near(t, "the share of keys that rise", float64(rises)/count, 0.5, 0.05)
}

// testUUIDs runs peak and a storm on random keys, and then gives an entry a key that no request had.
func (l loadedLab) testUUIDs(t *testing.T) {
	o := l.options(Peak, time.Second)
	o.UUIDs, o.StormClients, o.StormCards = true, 3, 2
	if _, err := Run(t.Context(), o); err == nil || !strings.Contains(err.Error(), "--workload uuids") {
		t.Fatalf("uuids on the entries of peak: %v", err)
	}
	must(t, Init(t.Context(), InitOptions{Targets: l.targets, UUIDs: true, Cards: 3000, Drop: true}))
	record, err := Run(t.Context(), o)
	must(t, err)
	l.audited(t, record)
	l.tamper(t, record, clauseEntries, "UPDATE entries SET request_id = md5(request_id::text || %d)::uuid WHERE card_id = 1")
}
