package fault

import (
	"bytes"
	"io"
	"math"
	"testing"
	"time"
)

func TestLossHasItsShareAndItsBursts(t *testing.T) {
	const packets = 2_000_000
	for _, noise := range []Noise{{Loss: 0.01}, {Loss: 0.02, Burst: 10}} {
		var setting noiseSetting
		setting.store(noise)
		var l losses
		lost, bursts := 0.0, 0.0
		for range packets {
			was := l.inBurst
			if l.next(&setting) {
				lost++
			}
			if l.inBurst && !was {
				bursts++
			}
		}
		if math.Abs(lost/packets/noise.Loss-1) > 0.15 || math.Abs(lost/bursts/max(noise.Burst, 1)-1) > 0.15 {
			t.Errorf("%+v lost %v of %d packets in %v bursts", noise, lost, packets, bursts)
		}
	}
}

func TestLossDelaysAConnectionAndDropsNothing(t *testing.T) {
	const delay = 20 * time.Millisecond
	b := newBoard(t)
	check(t, b.SetDistance(append(there, back...), delay))
	check(t, b.SetNoise(there, Noise{Loss: 0.05}))
	dialer, acceptor := connect(t, b, 0)
	sent, got, began := noise(1<<20), make([]byte, 1<<20), time.Now()
	_, err := dialer.Write(sent)
	check(t, err)
	_, err = io.ReadFull(acceptor, got)
	check(t, err)
	if _, again := dialer.(*conn).Retransmissions(); !bytes.Equal(sent, got) || again == 0 || time.Since(began) < 3*delay {
		t.Errorf("the bytes took %v, with %d retransmissions", time.Since(began), again)
	}
}

func TestDatagramsAreDuplicatedReorderedAndBounded(t *testing.T) {
	const count = 200
	b := newBoard(t)
	check(t, b.SetNoise(there, Noise{Reorder: 0.5, Duplicate: 1, MaxDatagram: 1}))
	network, err := b.Network(0)
	check(t, err)
	defer network.Close()
	arrived := make(chan []byte, 4*count)
	send := network.Path(1, func(datagrams [][]byte) {
		for _, d := range datagrams {
			arrived <- bytes.Clone(d)
		}
	})
	var batch [][]byte
	for i := range count {
		batch = append(batch, []byte("too large"), []byte{byte(i)})
	}
	send(batch)
	copies, overtaken, highest := map[string]int{}, 0, byte(0)
	for range 2 * count {
		d := <-arrived
		if copies[string(d)]++; d[0] < highest {
			overtaken++
		}
		highest = max(highest, d[0])
	}
	if len(copies) != count || copies["too large"] > 0 || overtaken == 0 {
		t.Errorf("%d different datagrams arrived, of which %d were overtaken", len(copies), overtaken)
	}
}
