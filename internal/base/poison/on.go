//go:build poison || race

package poison

const built = true
