package audit

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// agedOutKind is that of the last line of a file of retained lines, which counts all that have been dropped from it.
const agedOutKind = "aged out"

// retain moves the lines of the file at leaving to the end of the one at kept, and trims that to about limit bytes. It drops the oldest
// lines of the sources that have most, so a flood pushes out nothing of a source that has less than an equal share.
func retain(kept, leaving string, limit int64) error {
	if _, err := os.Stat(leaving); os.IsNotExist(err) {
		return nil
	}
	sizes := map[source]int64{}
	if err := eachLine(func(line []byte) { sizes[sourceOf(line)] += int64(len(line)) }, kept, leaving); err != nil {
		return err
	}
	f, err := os.OpenFile(kept+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	share, w := equalShare(sizes, limit), bufio.NewWriterSize(f, bufferSize)
	dropped := Event{Time: time.Now().UTC(), Kind: agedOutKind}
	err = eachLine(func(line []byte) {
		switch from := sourceOf(line); {
		case from.kind == agedOutKind:
			var earlier Event
			_ = json.Unmarshal(line, &earlier) // A damaged line counts nothing.
			dropped.Node, dropped.Count = earlier.Node, dropped.Count+earlier.Count
		case sizes[from] > share:
			sizes[from] -= int64(len(line))
			dropped.Node, dropped.Count = field(line, "node"), dropped.Count+1
		default:
			_, _ = w.Write(line) // Flush has the error.
		}
	}, kept, leaving)
	if err == nil && dropped.Count > 0 {
		err = writeLine(w, &dropped)
	}
	if err := errors.Join(err, w.Flush(), f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	if err := os.Rename(f.Name(), kept); err != nil {
		return err
	}
	return os.Remove(leaving)
}

// roomToRetain returns how large a copy retain may write beside a file, so that it does not take the disk's last bytes.
func roomToRetain(path string, limit int64) int64 {
	usage, err := vfs.Default.GetDiskUsage(filepath.Dir(path))
	if err != nil {
		return limit
	}
	return min(limit, max(int64(usage.AvailBytes/2), limit/32))
}

// countLines returns the line that stands for all of a file's.
func countLines(path string) Event {
	all := Event{Time: time.Now().UTC(), Kind: agedOutKind}
	_ = eachLine(func(line []byte) { all.Node, all.Count = field(line, "node"), all.Count+1 }, path) // Unreadable lines are lost already.
	return all
}

// equalShare returns the most that any source may keep, so that all fit in room.
func equalShare(sizes map[source]int64, room int64) int64 {
	whole := room
	for i, size := range slices.Sorted(maps.Values(sizes)) {
		if share := room / int64(len(sizes)-i); size > share {
			return share
		}
		room -= size
	}
	return whole
}

const bufferSize = 256 << 10

// eachLine passes over files that do not exist, and ends a last line that is torn.
func eachLine(visit func(line []byte), paths ...string) error {
	for _, path := range paths {
		f, err := os.Open(path)
		if os.IsNotExist(err) {
			continue
		} else if err != nil {
			return err
		}
		for r := bufio.NewReaderSize(f, bufferSize); err == nil; {
			var line []byte
			if line, err = r.ReadBytes('\n'); err == nil {
				visit(line)
			} else if len(line) > 0 {
				visit(append(line, '\n'))
			}
		}
		if f.Close(); err != io.EOF {
			return err
		}
	}
	return nil
}

func sourceOf(line []byte) source { return source{field(line, "event"), field(line, "user")} }

// field returns a string of a line as it is spelled there. To decode each line would keep writers waiting for seconds. No text can
// pass for a field, since its quotes are escaped.
func field(line []byte, name string) string {
	_, rest, _ := bytes.Cut(line, []byte(`,"`+name+`":"`))
	for i := 0; i < len(rest); i++ {
		switch rest[i] {
		case '\\':
			i++
		case '"':
			return string(rest[:i])
		}
	}
	return ""
}
