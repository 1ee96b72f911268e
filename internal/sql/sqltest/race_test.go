//go:build race

package sqltest

// The race detector makes the heaviest statements take seconds of CPU, which they must share with other packages' tests.
func init() { patience, isExtraRun = 5*patience, true }
