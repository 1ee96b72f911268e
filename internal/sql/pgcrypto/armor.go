package pgcrypto

import (
	"encoding/base64"
	"slices"
	"strings"

	"tidewater/internal/sql/fail"
)

const armorBegins, armorEnds = "-----BEGIN", "-----END"

// Armor writes data in OpenPGP's ASCII armor, without headers.
func Armor(data []byte) []byte {
	const bytesPerLine = 57
	out := []byte(armorBegins + " PGP MESSAGE-----\n\n")
	for line := range slices.Chunk(data, bytesPerLine) {
		out = append(base64.StdEncoding.AppendEncode(out, line), '\n')
	}
	return append(out, "="+armorChecksum(data)+"\n"+armorEnds+" PGP MESSAGE-----\n"...)
}

// Dearmor reads the first armor in a text.
func Dearmor(text string) []byte {
	_, armor, _ := strings.Cut("\n"+strings.ReplaceAll(text, "\r", ""), "\n"+armorBegins)
	armor, _, ends := strings.Cut(armor, "\n"+armorEnds)
	_, armor, _ = strings.Cut(armor, "\n\n")
	digits, checksum, _ := strings.Cut("\n"+armor, "\n=")
	data, err := base64.StdEncoding.DecodeString(strings.NewReplacer(" ", "", "\t", "").Replace(digits))
	if !ends || err != nil || strings.TrimSpace(checksum) != armorChecksum(data) {
		fail.With("39000", "Corrupt ascii-armor")
	}
	return data
}

// armorChecksum is the CRC-24 of RFC 4880, in base64.
func armorChecksum(data []byte) string {
	const initial, polynomial = 0xb704ce, 0x1864cfb
	crc := uint32(initial)
	for _, b := range data {
		crc ^= uint32(b) << 16
		for range 8 {
			crc = crc<<1 ^ crc>>23*polynomial
		}
	}
	return base64.StdEncoding.EncodeToString([]byte{byte(crc >> 16), byte(crc >> 8), byte(crc)})
}
