package fault

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/uncached"
)

func newDisk(t *testing.T) (b *Board, d *Disk, data string) {
	b = newBoard(t)
	d, err := b.Disk(0, t.TempDir())
	check(t, err)
	return b, d, t.TempDir()
}

// overlay returns content with p written at offset.
func overlay(content, p []byte, offset int) []byte {
	out := make([]byte, max(len(content), offset+len(p)))
	copy(out, content)
	copy(out[offset:], p)
	return out
}

func TestPowerLossTearsOnlyThePagesThatWereNotSynced(t *testing.T) {
	_, d, data := newDisk(t)
	lost, torn, garbled := 0, 0, 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		path := filepath.Join(data, "a")
		f, err := d.Create(path, vfs.WriteCategoryUnspecified)
		check(t, err)
		var content, synced []byte
		since := [][]byte{nil} // the content at the last sync, and after each write since
		write := func() {
			p, offset := noise(1+random.IntN(3000)), min(random.IntN(2*len(content)+1), len(content))
			_, err := f.WriteAt(p, int64(offset))
			check(t, err)
			content = overlay(content, p, offset)
			since = append(since, content)
		}
		for range 30 {
			switch random.IntN(10) {
			case 0: // a sync, with writes made meanwhile
				synced, since = content, [][]byte{content}
				check(t, f.(*file).sync(func() error {
					for range random.IntN(3) {
						write()
					}
					return nil
				}))
			case 1:
				check(t, errors.Join(f.Close(), d.Rename(path, path+"a")))
				path += "a"
				f, err = d.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
				check(t, err)
			case 2: // a direct write, whose sync may not come
				p := actor.Piece{Offset: int64(min(random.IntN(2*len(content)+1), len(content))), Data: noise(1 + random.IntN(3000))}
				fd, end := f.(actor.DirectFile).BeginDirect([]actor.Piece{p})
				_, err := syscall.Pwrite(int(fd), p.Data, p.Offset)
				content = overlay(content, p.Data, int(p.Offset))
				done := random.IntN(2) == 0
				if since = append(since, content); done {
					synced, since = content, [][]byte{content}
				}
				check(t, errors.Join(err, end(done)))
			default:
				write()
			}
		}

		syncFolder(t, d, data)
		check(t, LoseUnsynced(data, d.ledgerDir, random))
		got, err := os.ReadFile(path)
		check(t, errors.Join(err, f.Close(), d.Remove(path)))
		if bytes.Equal(got, synced) {
			lost += min(len(since)-1, 1)
			continue
		}
		torn++
		if len(since) == 1 || len(got) < len(synced) || len(got) > len(content) {
			t.Fatalf("seed %d: %d bytes are left of %d, of which %d were synced", seed, len(got), len(content), len(synced))
		}
		garbage := map[int]bool{}
		for i := range got {
			if (i < len(synced) || got[i] != 0) && !slices.ContainsFunc(since, func(c []byte) bool { return i < len(c) && c[i] == got[i] }) {
				garbage[i/uncached.Page] = true
			}
		}
		for page := range garbage {
			of := func(c []byte) []byte { return c[min(page*uncached.Page, len(c)):min((page+1)*uncached.Page, len(c))] }
			if len(garbage) > 1 || bytes.Equal(of(synced), of(content)) {
				t.Fatalf("seed %d: the pages %v have garbage, and not just one that was being written", seed, garbage)
			}
			garbled += min(len(of(synced)), 1)
		}
	}
	if lost < 5 || torn < 20 || garbled < 10 {
		t.Fatalf("only %d runs lost whole writes, %d tore some, and %d garbled a page that had synced bytes", lost, torn, garbled)
	}
	if len(d.ledgers) != 0 {
		t.Fatalf("%d ledgers outlived their files", len(d.ledgers))
	}
}

func TestSyncThroughAnotherDescriptorCounts(t *testing.T) {
	_, d, data := newDisk(t)
	path := filepath.Join(data, "a")
	f, err := d.Create(path, vfs.WriteCategoryUnspecified)
	check(t, err)
	_, err = f.Write([]byte("saved"))
	check(t, errors.Join(err, f.Close()))
	syncFolder(t, d, data)
	f, err = d.Open(path)
	check(t, err)
	check(t, errors.Join(f.Sync(), f.Close(), LoseUnsynced(data, d.ledgerDir, rand.New(rand.NewPCG(0, 0)))))
	if got, _ := os.ReadFile(path); string(got) != "saved" {
		t.Fatalf("the file holds %q", got)
	}
}

func TestFullAndSlowDisk(t *testing.T) {
	b, d, data := newDisk(t)
	f, err := d.Create(filepath.Join(data, "a"), vfs.WriteCategoryUnspecified)
	check(t, err)
	defer f.Close()
	check(t, errors.Join(b.FillDisks([]int{0}, true), b.SlowDisks([]int{0}, time.Hour)))
	_, writeErr := f.Write([]byte("x"))
	_, createErr := d.Create(filepath.Join(data, "b"), vfs.WriteCategoryUnspecified)
	if !errors.Is(writeErr, syscall.ENOSPC) || !errors.Is(createErr, syscall.ENOSPC) {
		t.Fatalf("on a full disk a write gave %v, and a create %v", writeErr, createErr)
	}
	synced := make(chan error)
	go func() { synced <- f.Sync() }()
	select {
	case <-synced:
		t.Fatal("a sync did not wait")
	case <-time.After(100 * time.Millisecond):
	}
	check(t, b.Heal())
	_, err = f.Write([]byte("x"))
	check(t, errors.Join(err, <-synced))
}

func syncFolder(t *testing.T, d *Disk, dir string) {
	f, err := d.OpenDir(dir)
	check(t, err)
	check(t, errors.Join(f.Sync(), f.Close()))
}

// A power loss leaves the folder as it was after one of the steps since its last sync, and each of those is seen.
func TestPowerLossUndoesARenameWhoseFolderWasNotSynced(t *testing.T) {
	want := []string{"a=old c=gone", "a=old b=new c=gone", "a=new c=gone", "a=new", "a=new d="}
	b, seen := newBoard(t), map[string]bool{}
	for seed := range uint64(60) {
		d, err := b.Disk(0, t.TempDir())
		check(t, err)
		d.names.settleAfter = time.Hour
		data := t.TempDir()
		in := func(name string) string { return filepath.Join(data, name) }
		write := func(name, content string) {
			f, err := d.Create(in(name), vfs.WriteCategoryUnspecified)
			check(t, err)
			_, err = f.Write([]byte(content))
			check(t, errors.Join(err, f.Sync(), f.Close()))
		}
		write("a", "old")
		write("c", "gone")
		syncFolder(t, d, data)
		write("b", "new")
		check(t, errors.Join(d.Rename(in("b"), in("a")), d.Remove(in("c")), d.MkdirAll(in("d/e"), 0o700)))
		syncFolder(t, d, in("d")) // That does not make d itself durable.
		check(t, LoseUnsynced(data, d.ledgerDir, rand.New(rand.NewPCG(seed, 0))))

		var found []string
		entries, err := os.ReadDir(data)
		check(t, err)
		for _, entry := range entries {
			content, _ := os.ReadFile(in(entry.Name()))
			found = append(found, entry.Name()+"="+string(content))
		}
		if seen[strings.Join(found, " ")] = true; !slices.Contains(want, strings.Join(found, " ")) {
			t.Fatalf("seed %d leaves %v", seed, found)
		}
	}
	if len(seen) != len(want) {
		t.Errorf("only these were seen: %v", seen)
	}
}

func TestPowerLossAndAFailedSyncCanUndoAnUncachedWrite(t *testing.T) {
	for name, lose := range map[string]func(b *Board, d *Disk, data string, f vfs.File, seed uint64){
		"a power loss": func(_ *Board, d *Disk, data string, _ vfs.File, seed uint64) {
			check(t, LoseUnsynced(data, d.ledgerDir, rand.New(rand.NewPCG(seed, 1))))
		},
		"a failed sync": func(b *Board, _ *Disk, _ string, f vfs.File, _ uint64) {
			check(t, b.FailDisks([]int{0}, true))
			if err := f.SyncData(); !errors.Is(err, syscall.EIO) {
				t.Fatalf("the sync gave %v", err)
			}
			check(t, f.SyncData()) // As on Linux, the next tells of nothing.
		},
	} {
		b, d, data := newDisk(t)
		undone := false
		for seed := uint64(0); !undone; seed++ {
			if seed == 200 {
				t.Fatalf("%s never undoes the write", name)
			}
			path, page := filepath.Join(data, fmt.Sprint(seed)), uncached.Pages(1)
			check(t, os.WriteFile(path, noise(uncached.Page), 0o600))
			f, err := d.OpenReadWrite(path, vfs.WriteCategoryUnspecified, uncached.Option{})
			check(t, err)
			synced := noise(uncached.Page)
			copy(page, synced)
			check(t, actor.DurableWrite{File: f, Pieces: []actor.Piece{{Data: page}}}.Do())
			copy(page, noise(uncached.Page))
			_, err = f.WriteAt(page, 0)
			check(t, err)
			lose(b, d, data, f, seed)
			got, err := os.ReadFile(path)
			check(t, errors.Join(err, f.Close()))
			undone = bytes.Equal(got, synced)
		}
	}
}
