// Package photo generates deterministic photo-metadata records of about 1 KB.
//
// A record is identified by an index and a revision. Every value starts with both and ends with a
// checksum of all its other bytes, so a reader verifies it without a table and without generating
// it again.
package photo

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"github.com/zeebo/xxh3"
)

const (
	idField       = `{"id":`
	revisionField = `,"revision":`
	valueSuffix   = `"}`
	trailerSize   = hexWordSize + len(valueSuffix)
)

var (
	cameras = [...]string{
		`Apple","model":"iPhone 15 Pro`, `Apple","model":"iPhone 13`, `Google","model":"Pixel 8`,
		`samsung","model":"SM-S918B`, `Canon","model":"EOS R6`, `NIKON","model":"Z 6_2`,
		`SONY","model":"ILCE-7M4`, `FUJIFILM","model":"X-T5`, `Xiaomi","model":"2304FPN6DC`,
		`DJI","model":"FC3582`,
	}
	regions      = [...]string{"us-east-1", "us-west-2", "eu-central-1", "ap-south-1"}
	renditions   = [...]string{"original", "large", "medium", "thumbnail"}
	visibilities = [...]string{"private", "shared", "public"}
	vocabulary   = buildVocabulary(5000)
)

func buildVocabulary(size int) []string {
	random := rand.New(rand.NewPCG(1, 2))
	words := make([]string, size)
	for index := range words {
		var word []byte
		for range 2 + random.IntN(3) {
			word = append(word, "bcdfghklmnprstvw"[random.IntN(16)], "aeiou"[random.IntN(5)])
		}
		words[index] = string(word)
	}
	return words
}

// AppendValue appends the JSON value of record index at the given revision to dst.
func AppendValue(dst []byte, index, revision uint64) []byte {
	var b valueBuilder
	b.start(dst, index, revision)
	b.writeFile(index)
	b.writeCapture()
	b.writeDescription()
	b.writeRenditions()
	b.writeText(`],"visibility":"`, visibilities[b.pickBelow(len(visibilities))])
	b.writeText(`","legal_hold":`, strconv.FormatBool(b.pickBelow(500) == 0))
	b.writeRandomHex(`,"sha256":"`, 3) // The checksum is the fourth word.
	return b.finish(len(dst))
}

// AppendRandomValue appends an incompressible value of size bytes that ParseValue accepts. The
// value is longer if its header and checksum need more than size bytes.
func AppendRandomValue(dst []byte, index, revision uint64, size int) []byte {
	var b valueBuilder
	b.start(dst, index, revision)
	b.buffer = append(b.buffer, ',')
	end := max(len(b.buffer), len(dst)+size-trailerSize)
	for len(b.buffer) < end {
		b.buffer = binary.LittleEndian.AppendUint64(b.buffer, b.random.Uint64())
	}
	b.buffer = b.buffer[:end]
	return b.finish(len(dst))
}

// ParseValue verifies the checksum of a generated value and returns its index and revision.
func ParseValue(value []byte) (index, revision uint64, ok bool) {
	bodySize := len(value) - trailerSize
	if bodySize < len(idField) || string(value[bodySize+hexWordSize:]) != valueSuffix {
		return 0, 0, false
	}
	checksum, ok := parseHexWord(value[bodySize:])
	if !ok || checksum != xxh3.Hash(value[:bodySize]) {
		return 0, 0, false
	}
	index, rest := parseDecimal(value[len(idField):bodySize])
	rest, ok = bytes.CutPrefix(rest, []byte(revisionField))
	revision, _ = parseDecimal(rest)
	return index, revision, ok
}

// valueBuilder appends fields to buffer. Each write method first appends its prefix.
type valueBuilder struct {
	buffer []byte
	random rand.PCG
}

func (b *valueBuilder) start(dst []byte, index, revision uint64) {
	b.random.Seed(index, revision)
	b.buffer = strconv.AppendUint(append(dst, idField...), index, 10)
	b.buffer = strconv.AppendUint(append(b.buffer, revisionField...), revision, 10)
}

func (b *valueBuilder) finish(valueOffset int) []byte {
	return append(appendHexWord(b.buffer, xxh3.Hash(b.buffer[valueOffset:])), valueSuffix...)
}

func (b *valueBuilder) writeFile(index uint64) {
	b.writePadded(`,"owner":"u`, int(index/photosPerOwner), ownerDigitCount)
	b.writeRandomHex(`","album":"`, 1)
	b.writePadded(`","filename":"IMG_`, b.pickBelow(10000), 4)
	b.writeInteger(`.jpg","bytes":`, 500_000+b.pickBelow(9_000_000))
	b.writeInteger(`,"width":`, 1008*(2+b.pickBelow(5)))
	b.writeInteger(`,"height":`, 756*(2+b.pickBelow(5)))
}

func (b *valueBuilder) writeCapture() {
	b.writePadded(`,"taken_at":"`, 2010+b.pickBelow(17), 4)
	b.writePadded(`-`, 1+b.pickBelow(12), 2)
	b.writePadded(`-`, 1+b.pickBelow(28), 2)
	b.writePadded(`T`, b.pickBelow(24), 2)
	b.writePadded(`:`, b.pickBelow(60), 2)
	b.writePadded(`:`, b.pickBelow(60), 2)
	b.writeInteger(`Z","uploaded_at":`, 1_400_000_000+b.pickBelow(400_000_000))
	b.writeText(`,"exif":{"make":"`, cameras[b.pickBelow(len(cameras))])
	b.writeInteger(`","iso":`, 50<<b.pickBelow(7))
	b.writeInteger(`,"exposure":"1/`, 15<<b.pickBelow(8))
	b.writeFraction(`","f_number":`, 1+b.pickBelow(8), 1)
	b.writeFraction(`,"focal_length_mm":`, 4+b.pickBelow(100), 1)
	b.writeText(`,"flash":`, strconv.FormatBool(b.pickBelow(8) == 0))
	b.writeInteger(`,"orientation":`, 1+b.pickBelow(8))
	b.writeFraction(`},"gps":{"lat":`, b.pickBelow(139)-69, 6)
	b.writeFraction(`,"lon":`, b.pickBelow(359)-179, 6)
	b.writeFraction(`,"alt_m":`, b.pickBelow(900), 1)
}

func (b *valueBuilder) writeDescription() {
	b.writeWords(`},"caption":"`, b.pickBelow(14), " ")
	b.writeWords(`","tags":["`, 1+b.pickBelow(7), `","`)
	var placeholder [24]byte
	for offset := 0; offset < len(placeholder); offset += 8 {
		binary.LittleEndian.PutUint64(placeholder[offset:], b.random.Uint64())
	}
	b.buffer = base64.StdEncoding.AppendEncode(append(b.buffer, `"],"placeholder":"`...), placeholder[:21])
}

func (b *valueBuilder) writeRenditions() {
	prefix := `","renditions":[{"name":"`
	for index, name := range renditions[:1+b.pickBelow(len(renditions))] {
		b.writeText(prefix, name)
		b.writeText(`","region":"`, regions[b.pickBelow(len(regions))])
		b.writeRandomHex(`","object":"`, 2)
		b.writeInteger(`","bytes":`, b.pickBelow(4_000_000>>(2*index)))
		prefix = `},{"name":"`
	}
	b.buffer = append(b.buffer, '}')
}

// pickBelow returns a random number in [0, limit), for limit < 2^32.
func (b *valueBuilder) pickBelow(limit int) int {
	return int(b.random.Uint64() >> 32 * uint64(limit) >> 32)
}

func (b *valueBuilder) writeText(prefix, text string) {
	b.buffer = append(append(b.buffer, prefix...), text...)
}

func (b *valueBuilder) writeInteger(prefix string, number int) {
	b.buffer = strconv.AppendInt(append(b.buffer, prefix...), int64(number), 10)
}

func (b *valueBuilder) writePadded(prefix string, number, digitCount int) {
	b.buffer = appendPadded(append(b.buffer, prefix...), uint64(number), digitCount)
}

// writeFraction writes integerPart followed by digitCount random decimal places.
func (b *valueBuilder) writeFraction(prefix string, integerPart, digitCount int) {
	b.writeInteger(prefix, integerPart)
	b.writePadded(".", b.pickBelow(1_000_000), digitCount)
}

func (b *valueBuilder) writeRandomHex(prefix string, wordCount int) {
	b.buffer = append(b.buffer, prefix...)
	for range wordCount {
		b.buffer = appendHexWord(b.buffer, b.random.Uint64())
	}
}

// writeWords writes words with a skewed frequency, as in natural language.
func (b *valueBuilder) writeWords(prefix string, wordCount int, separator string) {
	b.buffer = append(b.buffer, prefix...)
	for index := range wordCount {
		if index > 0 {
			b.buffer = append(b.buffer, separator...)
		}
		uniform := float64(b.random.Uint64()>>11) / (1 << 53)
		b.buffer = append(b.buffer, vocabulary[int(uniform*uniform*uniform*float64(len(vocabulary)))]...)
	}
}
