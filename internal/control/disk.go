package control

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/actor"
	"tidewater/internal/base/cluster"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
)

const stateFile = "control"

// saved is all that control keeps on disk: the newest epoch, and this node's part in its council.
// They are one file, so a node that has forgotten its votes in a council knows what it decided.
type saved struct {
	node    cluster.NodeID
	epoch   cluster.Epoch
	council councilState
	// upgraded says that the folder has been in format 4, and may still have such files.
	upgraded bool
	// writers are the process that saved this, and the one that had last written the store which it found.
	writers []cluster.Boot
	// forgotten is the last process that ran on the disk before the file was lost, or 0.
	forgotten cluster.Boot
}

func (s *saved) Fields(c *wire.Codec) {
	wire.String(c, &s.node)
	s.epoch.Fields(c)
	s.council.Fields(c)
	if c.Since(wire.Format5) {
		wire.Bool(c, &s.upgraded)
	} else {
		s.upgraded = true
	}
	if c.Since(wire.Format6) {
		wire.Each(c, &s.writers, wire.Fixed[cluster.Boot])
	}
	if c.Since(wire.Format7) {
		wire.Fixed(c, &s.forgotten)
	}
}

// Format returns the one in which the node writes its files.
func (c *Control) Format() wire.Format { return c.epoch.ActiveFormat() }

// readStateFile returns the file's format and what follows that. The format is 0 if the file is damaged.
func readStateFile(disk vfs.FS, dir string) (wire.Format, []byte, error) {
	f, err := disk.Open(disk.PathJoin(dir, stateFile))
	if err != nil {
		return 0, nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(f)
	if err != nil || len(data) <= 5 || binary.LittleEndian.Uint32(data) != wire.Checksum(data[4:]) {
		return 0, nil, err
	}
	return wire.Format(data[4]), data[5:], nil
}

// StoredFormat returns that of control's file in a data folder, or 0 if there is none that can be read.
func StoredFormat(disk vfs.FS, dir string) wire.Format {
	format, _, _ := readStateFile(disk, dir)
	return format
}

// load returns what was saved, or nil. A damaged file is the same as none.
func (c *Control) load() (*saved, error) {
	path := c.fs.PathJoin(c.dir, stateFile)
	format, body, err := readStateFile(c.fs, c.dir)
	if err == nil && format != 0 {
		err = c.board.Formats.CheckFile(path, format)
	}
	s := new(saved)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case format == 0 || format.Decode(body, s) != nil:
		c.env.Logger().Warn("ignoring a damaged file; the other nodes will say what it held", "file", path)
		return nil, nil
	case s.node != c.board.Self.Node:
		return nil, fmt.Errorf("%s belongs to node %s, not to %s; give each node its own data folder", c.dir, s.node, c.board.Self.Node)
	}
	return s, nil
}

// beginFile writes a missing file before this process is listed among the boots. So a disk that lists one has had the file.
func (c *Control) beginFile(files Files) error {
	if !c.identity.fileless {
		return nil
	}
	if n := len(files.LogBoots); n > 0 {
		c.identity.forgotten = files.LogBoots[n-1]
	}
	if err := c.replaceFile(c.encode(councilState{})); err != nil {
		return fmt.Errorf("%w: %w", commitlog.ErrDisk, err)
	}
	return nil
}

func (c *Control) encode(state councilState) []byte {
	format := c.Format()
	data := format.Append([]byte{0, 0, 0, 0, byte(format)}, &saved{c.board.Self.Node, *c.epoch, state, c.identity.upgraded, c.identity.writers, c.identity.forgotten})
	binary.LittleEndian.PutUint32(data, wire.Checksum(data[4:]))
	return data
}

func (c *Control) replaceFile(data []byte) error {
	path := c.fs.PathJoin(c.dir, stateFile)
	if err := writeFile(c.fs, path+".new", data); err != nil {
		return err
	}
	if err := c.fs.Rename(path+".new", path); err != nil {
		return err
	}
	return commitlog.SyncDir(c.fs, c.dir)
}

// saveQueue has what is to be written once the write in progress has ended. The file is replaced whole, so only its last
// contents are kept. On a slow disk, a vote would otherwise wait for each of the revisions before it in turn.
type saveQueue struct {
	writing bool
	data    []byte
	done    []func()
}

// save writes the epoch and the council's state, or later ones, and then calls done if that is not nil.
func (c *Control) save(state councilState, done func()) {
	if c.saves.data = c.encode(state); done != nil {
		c.saves.done = append(c.saves.done, done)
	}
	c.writeSaves()
}

func (c *Control) writeSaves() {
	queued := c.saves
	if queued.writing || queued.data == nil {
		return
	}
	c.saves = saveQueue{writing: true}
	var err error
	c.env.Background(actor.ControlWrites, func() { err = c.replaceFile(queued.data) }, func() {
		if err != nil {
			c.env.Crash(fmt.Errorf("saving the epoch: %w", err))
			return
		}
		for _, done := range queued.done {
			done()
		}
		c.saves.writing = false
		c.writeSaves()
	})
}

// holdLogsBack keeps the logs after the present epoch's off the disk. The result is to be called once the next is saved.
func (c *Control) holdLogsBack(next *cluster.Epoch) (saved func()) {
	tell := func(from cluster.EpochNumber) {
		c.unsaved = from
		c.env.Post(actor.CommitLog, &commitlog.Unsaved{From: from})
	}
	// The first epoch follows no log that could be sealed a second time.
	if c.unsaved == 0 && next.Number > 1 && !c.hasSavedProposal(next) {
		tell(c.epoch.Number + 1)
	}
	return func() {
		switch {
		case c.unsaved == 0:
		case c.epoch.Number > next.Number:
			tell(next.Number + 1)
		default:
			tell(0)
		}
	}
}

// hasSavedProposal reports whether the file has a revision as the council's first proposal, from which it would be decided again.
func (c *Control) hasSavedProposal(next *cluster.Epoch) bool {
	if c.council == nil || c.council.saving {
		return false
	}
	for _, entry := range c.council.state.entries {
		if c.proposal(entry) != nil {
			return bytes.Equal(entry.Data, wire.Append(nil, next))
		}
	}
	return false
}

func writeFile(disk vfs.FS, path string, data []byte) error {
	f, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.SyncData()
	}
	return errors.Join(err, f.Close())
}
