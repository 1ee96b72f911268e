package child

// #include "serve.h"
import "C"

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"
)

var errEnded = errors.New("the parser process has ended")

// process is one child. It ends by itself when the node does, since its socket then closes.
type process struct {
	command *exec.Cmd
	// socket blocks. A reply wakes the thread at once, where Go's poller would wait for an idle processor.
	socket *os.File
	in     *bufio.Reader
	out    *bufio.Writer
}

func start() (*process, error) {
	path, err := ownBinary()
	if err != nil {
		return nil, err
	}
	ours, theirs, err := socketPair()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	command := &exec.Cmd{Path: path, Args: []string{"tidewater-parser"}, Env: []string{C.CHILD_VARIABLE + "=1"}, Stdin: theirs}
	if err := command.Start(); err != nil {
		ours.Close()
		return nil, err
	}
	return &process{command, ours, bufio.NewReaderSize(ours, shortInput), bufio.NewWriterSize(ours, shortInput)}, nil
}

// ownBinary names the running binary, on Linux even after an upgrade has replaced its file.
func ownBinary() (string, error) {
	if runtime.GOOS == "linux" {
		return "/proc/self/exe", nil
	}
	return os.Executable()
}

func socketPair() (ours, theirs *os.File, err error) {
	// No other child may inherit either end, or it would keep this one from seeing the node go.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, err
	}
	syscall.CloseOnExec(ends[0])
	syscall.CloseOnExec(ends[1])
	return os.NewFile(uintptr(ends[0]), "parser"), os.NewFile(uintptr(ends[1]), "node"), nil
}

// exchange sends a request and reads its reply. After any error but an *Error the child must be ended.
func (p *process) exchange(request *C.struct_request, input string, maxOutput int) ([]byte, error) {
	p.out.Write(bytesOf(request)) // Flush reports these errors.
	p.out.WriteString(input)
	if p.out.Flush() != nil {
		return nil, errEnded
	}
	var reply C.struct_reply
	if _, err := io.ReadFull(p.in, bytesOf(&reply)); err != nil {
		return nil, errEnded
	}
	if reply.size > C.uint64_t(maxOutput) {
		return nil, ErrTooComplex
	}
	output := make([]byte, reply.size)
	if _, err := io.ReadFull(p.in, output); err != nil {
		return nil, errEnded
	}
	if reply.failed != 0 {
		return nil, &Error{string(output), int32(reply.position)}
	}
	return output, nil
}

// bytesOf returns a header as it lies in memory, which is alike at both ends since they are one binary.
func bytesOf[T any](header *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(header)), unsafe.Sizeof(*header))
}

func (p *process) end() {
	p.socket.Close()
	_ = p.command.Process.Kill() // It may have ended already.
	_ = p.command.Wait()
}
