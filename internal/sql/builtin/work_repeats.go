package builtin

import "strings"

// withRepeats adds to an estimate the work on an argument that another has a function write again and again.
func withRepeats(f *Func, work func(args []value) int) func(args []value) int {
	switch f.Name {
	case "array_to_string": // The separator, and the text that stands for NULL, may be written for each element.
		return func(args []value) int { return work(args) + len(elementsOf(args[0]))*totalSize(args[1:]) }
	case "format":
		const quotingPerByte = 16
		return func(args []value) int {
			text := args[0].Text()
			quotings := min(strings.Count(text, "%"), strings.Count(text, "I")+strings.Count(text, "L"))
			return work(args) + min(quotings*quotingPerByte*totalSize(args[1:]), maxGuessedWork)
		}
	}
	return work
}
