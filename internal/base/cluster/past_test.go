package cluster

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
)

func TestPastEpochsShrinkInTheNewerVersion(t *testing.T) {
	var holders []NodeID
	for i := range 9 {
		holders = append(holders, NodeID(fmt.Sprint([]string{"east-", "central-", "west-"}[i/3], i%3+1)))
	}
	epoch, start := new(Epoch), clock.Timestamp(1_800_000_000*time.Second)
	for i := range 1000 {
		cut := start + clock.Timestamp(20*time.Second)
		epoch.Past, start = append(epoch.Past, Past{EpochNumber(i + 1), start, cut, [][]NodeID{holders[i%2:]}}), cut
	}
	size := func(version wire.Version) int {
		data, decoded := version.Append(nil, epoch), new(Epoch)
		if err := version.Decode(data, decoded); err != nil || !reflect.DeepEqual(decoded, epoch) {
			t.Fatalf("version %d does not give back what it was given (%v)", version, err)
		}
		return len(data)
	}
	if before, after := size(wire.First), size(wire.Archive); after > before/4 {
		t.Errorf("%d bytes have become %d", before, after)
	} else {
		t.Logf("%d bytes have become %d", before, after)
	}
}
