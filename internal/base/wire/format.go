package wire

// Format numbers the layouts and meanings of all that nodes store or send to each other.
//
// A stored record names its format, and its Fields method asks Codec.Since for whatever came later. Nothing goes by a
// record's length. docs/formats.md has the rules.
type Format uint8

// The formats that this release reads from a disk.
const (
	// Format4 has log segments and stores that do not say whose they are.
	Format4 Format = 4 + iota
	// Format5 has an owner in each file.
	Format5
	// Format6 lists the processes that wrote the files.
	Format6
	// Format7 has a watermark.
	Format7
	// Format8 names the founder of each epoch.
	Format8
	// Format9 is the first from which a cluster is upgraded while it runs.
	Format9
	// Format10 is that of release 0.2.0.
	Format10
	// Format11 is that of release 0.3.0.
	Format11
	// Format12 is that of release 0.3.1.
	Format12
)

// Encoder returns a Codec that appends to buf in the format.
func (f Format) Encoder(buf []byte) Codec { return Codec{buf: buf, format: f} }

// Decoder returns a Codec that reads buf, which was written in the format.
func (f Format) Decoder(buf []byte) Codec { return Codec{buf: buf, decoding: true, format: f} }

// Append appends v's encoding in the format to buf.
func (f Format) Append(buf []byte, v Value) []byte {
	c := f.Encoder(buf)
	v.Fields(&c)
	return c.buf
}

// Decode fills v from all of buf, which was written in the format.
func (f Format) Decode(buf []byte, v Value) error {
	c := f.Decoder(buf)
	v.Fields(&c)
	return c.End()
}

// Since reports whether the encoding has what a format added. It panics if nobody has told the Codec
// its format: any answer would misread some stored record.
func (c *Codec) Since(f Format) bool {
	if c.format == 0 && !c.failed {
		panic("wire: a value whose layout depends on the format was coded without one")
	}
	return c.format >= f
}

// Use has the fields that follow coded in a format, and returns the one that was in use.
func (c *Codec) Use(f Format) (before Format) {
	before, c.format = c.format, f
	return before
}

// Stamp codes the format of a record that names its own, and has the fields that follow coded in it.
func Stamp(c *Codec, f *Format) {
	Int(c, f)
	c.Require(*f != 0)
	c.Use(*f)
}
