package cpuwait

import (
	"io/fs"
	"strconv"
	"strings"
	"time"
)

// machine has the ticks of the processors that the process may run on.
type machine struct{ busy, stolen, idle float64 }

// readThreads returns each thread's account, in nanoseconds.
func (m *Meter) readThreads() map[string]account {
	tasks, _ := fs.ReadDir(m.Proc, "self/task")
	threads := make(map[string]account, len(tasks))
	for _, task := range tasks {
		if f := numbers(m.read("self/task/" + task.Name() + "/schedstat")); len(f) >= 2 {
			threads[task.Name()] = account{f[0], f[1]}
		}
	}
	return threads
}

// readTotal returns the time for which all threads have run, to a tick.
func (m *Meter) readTotal() time.Duration {
	const user, system = 11, 12 // These count from after the program's name, which may hold anything.
	stat := m.read("self/stat")
	if f := numbers(stat[strings.LastIndexByte(stat, ')')+1:]); len(f) > system {
		return time.Duration(f[user]+f[system]) * tick
	}
	return 0
}

// readMachine adds up the process's processors, or takes all of them if it cannot tell which those are.
func (m *Meter) readMachine() (sum machine) {
	const user, nice, system, idle, ioWait, irq, softIRQ, steal = 0, 1, 2, 3, 4, 5, 6, 7
	_, allowed, _ := strings.Cut(m.read("self/status"), "Cpus_allowed_list:")
	allowed, _, _ = strings.Cut(allowed, "\n")
	for line := range strings.Lines(m.read("stat")) {
		name, ticks, _ := strings.Cut(line, " ")
		cpu, isCPU := strings.CutPrefix(name, "cpu")
		if !isCPU {
			break
		}
		if cpu == "" && allowed == "" || listHas(allowed, cpu) {
			if f := numbers(ticks); len(f) > steal {
				sum.busy += f[user] + f[nice] + f[system] + f[irq] + f[softIRQ]
				sum.stolen += f[steal]
				sum.idle += f[idle] + f[ioWait]
			}
		}
	}
	return sum
}

// listHas reports whether a list such as "0-3,8" has a processor's number.
func listHas(list, cpu string) bool {
	number, err := strconv.ParseFloat(cpu, 64)
	for span := range strings.SplitSeq(list, ",") {
		if ends := numbers(strings.Replace(span, "-", " ", 1)); err == nil && len(ends) > 0 && ends[0] <= number && number <= ends[len(ends)-1] {
			return true
		}
	}
	return false
}

// read returns a file, or "" if it cannot be read.
func (m *Meter) read(path string) string {
	text, _ := fs.ReadFile(m.Proc, path)
	return string(text)
}

// numbers returns the fields of a text, with 0 for any that is no number.
func numbers(text string) (all []float64) {
	for field := range strings.FieldsSeq(text) {
		number, _ := strconv.ParseFloat(field, 64)
		all = append(all, number)
	}
	return all
}
