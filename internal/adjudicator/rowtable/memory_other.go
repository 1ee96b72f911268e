//go:build !linux

package rowtable

func populate([]byte) {}

func preferHugePages([]byte) {}
