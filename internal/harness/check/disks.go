package check

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// The faults here destroy data, always within one site. An episode ends only when every node serves
// again, so no two sites are ever short of data together.

func emptyDisk(e *episode) {
	target := e.partOf(e.expendableSite())
	e.kill(target)
	e.eachDisk(target, "empty", func(data string) error {
		return errors.Join(os.RemoveAll(data), os.Mkdir(data, 0o755))
	})
	e.start(target)
}

func oldDisk(e *episode) {
	target := e.partOf(e.expendableSite())
	e.copyDisks(target)
	e.keep()
	e.kill(target)
	e.putBackDisks(target)
	e.start(target)
}

// oldDiskAlone leaves the only copy of recent commits at a site that is cut off, while the other two,
// one on old disks and one that missed those commits, could form a majority. They must wait.
func oldDiskAlone(e *episode) {
	forgetful := e.expendableSite()
	others := e.others(forgetful)
	if e.rng.IntN(2) == 0 {
		slices.Reverse(others)
	}
	knowing, absent := others[0], others[1]
	e.excuse("all")
	e.copyDisks(forgetful)
	e.kill(absent)
	e.await(forgetful, knowing)
	e.wait(e.hold / 6)
	e.kill(forgetful)
	e.putBackDisks(forgetful)
	e.isolate(knowing)
	e.start(absent)
	e.start(forgetful)
	e.keep()
}

// copyDisks copies target's disks while it is down, and waits until it serves again.
func (e *episode) copyDisks(target string) {
	e.kill(target)
	e.eachDisk(target, "copy", func(data string) error {
		if err := os.RemoveAll(data + ".old"); err != nil {
			return err
		}
		return os.CopyFS(data+".old", os.DirFS(data))
	})
	e.start(target)
	e.await("all")
}

func (e *episode) putBackDisks(target string) {
	e.eachDisk(target, "put back the copy of", func(data string) error {
		if err := os.RemoveAll(data); err != nil {
			return err
		}
		return os.Rename(data+".old", data)
	})
}

func (e *episode) eachDisk(target, verb string, change func(data string) error) {
	for _, n := range e.lab.within(target) {
		e.act(fmt.Sprintf("%s %s's data", verb, n.Name), func() error { return change(filepath.Clean(n.Data)) })
	}
}

// dataFile is a file in a node's data. The check knows nothing of what it is for.
type dataFile struct {
	path string
	fs.FileInfo
}

// damage changes the contents of one of the files, which come newest first, and says how.
type damage func(rng *rand.Rand, files []dataFile) (string, error)

// damageFile returns the fault in which a node is killed, has a file harmed, and starts again.
func damageFile(harm damage) func(*episode) {
	return func(e *episode) {
		e.corruptedSite = e.expendableSite()
		target := e.node(e.corruptedSite)
		e.kill(target)
		e.act("damage", func() error {
			files, err := listFiles(e.lab.within(target)[0].Data)
			if err == nil {
				e.fault.Commands[len(e.fault.Commands)-1], err = harm(e.rng, files)
			}
			return err
		})
		e.start(target)
	}
}

func listFiles(data string) ([]dataFile, error) {
	var files []dataFile
	err := filepath.Walk(data, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() && info.Size() > 0 {
			files = append(files, dataFile{path, info})
		}
		return err
	})
	if err == nil && len(files) == 0 {
		err = fmt.Errorf("%s holds no file to damage", data)
	}
	slices.SortFunc(files, func(a, b dataFile) int { return b.ModTime().Compare(a.ModTime()) })
	return files, err
}

// tear cuts the end off a file that was being written, which may take synced data with it.
func tear(rng *rand.Rand, files []dataFile) (string, error) {
	file := files[rng.IntN(min(3, len(files)))]
	lost := 1 + rng.Int64N(min(file.Size(), 16<<10))
	return fmt.Sprintf("cut the last %d bytes off %s", lost, file.path), os.Truncate(file.path, file.Size()-lost)
}

// corrupt inverts a few bytes in any file, and half the time in one that was being written.
func corrupt(rng *rand.Rand, files []dataFile) (string, error) {
	file := files[rng.IntN(oneOf(rng, min(3, len(files)), len(files)))]
	offset := rng.Int64N(file.Size())
	length := min(1+rng.Int64N(64), file.Size()-offset)
	return fmt.Sprintf("invert %d bytes at %d of %s", length, offset, file.path), invert(file.path, offset, length)
}

func invert(path string, offset, length int64) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	block := make([]byte, length)
	if _, err = f.ReadAt(block, offset); err == nil {
		for i := range block {
			block[i] = ^block[i]
		}
		_, err = f.WriteAt(block, offset)
	}
	return errors.Join(err, f.Close())
}
