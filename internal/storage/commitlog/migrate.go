package commitlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater/internal/base/wire"
)

// MigrateWatermark gives the watermark in a data folder its slots. It is safe to repeat, and to interrupt.
//
// In formats 7 and 8 the file is one record, with no slotMagic before it. Earlier formats have no such file.
// A damaged file is left as it is, and counts as damaged in any format.
func MigrateWatermark(fs vfs.FS, dataDir string) error {
	disk := Disk{FS: fs, Dir: fs.PathJoin(dataDir, Folder)}
	data, err := readWatermark(disk)
	if err != nil {
		return err
	}
	body, _, ok := nextRecord(data)
	if !ok {
		return nil
	}
	// The record does not name its format, and only one of the two layouts can decode it.
	var eight watermark
	var seven watermarkOfFormat7
	switch {
	case wire.Decode(body, &eight) == nil:
		return createWatermark(disk, &eight)
	case wire.Decode(body, &seven) == nil:
		return createWatermark(disk, (*watermark)(&seven))
	}
	return nil
}

// watermarkOfFormat7 names no cluster and no generation.
type watermarkOfFormat7 watermark

func (w *watermarkOfFormat7) Fields(c *wire.Codec) { (*watermark)(w).votes(c) }
