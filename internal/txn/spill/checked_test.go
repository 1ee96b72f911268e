package spill

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
)

func TestCheckedFileGivesBackOnlyWhatWasWritten(t *testing.T) {
	for seed := range uint64(20) {
		random, disk := rand.New(rand.NewPCG(seed, 1)), new(memoryFile)
		f, written := Checked(disk), []byte(nil)
		for range 4 {
			data := make([]byte, 1+random.IntN(2*pageBytes))
			for i := range data {
				data[i] = byte(random.Uint32())
			}
			if _, err := f.Write(data); err != nil {
				t.Fatal(err)
			}
			written = append(written, data...)
			start := random.IntN(len(written))
			got, err := io.ReadAll(io.NewSectionReader(f, int64(start), 1<<20))
			if err != nil || !bytes.Equal(got, written[start:]) {
				t.Fatalf("seed %d: from %d it gave %d of %d bytes, and %v", seed, start, len(got), len(written), err)
			}
		}
		at := random.IntN(len(written))
		if seed%2 == 0 {
			disk.Bytes()[at] ^= 1
		} else {
			disk.Truncate(at)
		}
		if _, err := f.ReadAt(make([]byte, 1), int64(at)); err != errDamaged {
			t.Errorf("seed %d: damage at %d gave %v", seed, at, err)
		}
	}
}
