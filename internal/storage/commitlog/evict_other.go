//go:build !linux

package commitlog

import "github.com/cockroachdb/pebble/v2/vfs"

// evict does nothing, since only Linux is asked.
func evict(vfs.File) error { return nil }
