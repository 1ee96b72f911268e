//go:build !linux

package lab

import (
	"errors"
	"os/exec"
	"strconv"
	"strings"
)

func isStopped(pid int) bool {
	state, _ := exec.Command("ps", "-o", "state=", "-p", strconv.Itoa(pid)).Output()
	return strings.HasPrefix(strings.TrimSpace(string(state)), "T")
}

func startOnCores(cmd *exec.Cmd, cores int) error {
	if cores != 0 {
		return errors.New("only Linux can confine nodes to some cores")
	}
	return cmd.Start()
}
