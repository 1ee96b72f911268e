package builtin

// #cgo LDFLAGS: -lm
// #include <math.h>
import "C"

// PostgreSQL shows every bit of a float, and Go's math package often differs from the C library in
// the last: ln(3) would end in 96 instead of 98. The parser needs cgo anyway.

func ln(f float64) float64       { return float64(C.log(C.double(f))) }
func log10(f float64) float64    { return float64(C.log10(C.double(f))) }
func exp(f float64) float64      { return float64(C.exp(C.double(f))) }
func cbrt(f float64) float64     { return float64(C.cbrt(C.double(f))) }
func pow(a, b float64) float64   { return float64(C.pow(C.double(a), C.double(b))) }
func sin(f float64) float64      { return float64(C.sin(C.double(f))) }
func cos(f float64) float64      { return float64(C.cos(C.double(f))) }
func tan(f float64) float64      { return float64(C.tan(C.double(f))) }
func cot(f float64) float64      { return 1 / tan(f) }
func asin(f float64) float64     { return float64(C.asin(C.double(f))) }
func acos(f float64) float64     { return float64(C.acos(C.double(f))) }
func atan(f float64) float64     { return float64(C.atan(C.double(f))) }
func atan2(a, b float64) float64 { return float64(C.atan2(C.double(a), C.double(b))) }
func sinh(f float64) float64     { return float64(C.sinh(C.double(f))) }
func cosh(f float64) float64     { return float64(C.cosh(C.double(f))) }
func tanh(f float64) float64     { return float64(C.tanh(C.double(f))) }
