package symbols

import (
	"encoding/binary"
	"fmt"
	"math/bits"
)

// Codes are divided into groups of consecutive ones that are about equally frequent. A code is written
// as a prefix that names its group, and then its index in the group. Each context has its own Huffman
// prefixes, and the group determines the next context. A code whose group has no prefix in the context
// is written in full, as a member of escapeGroup.
const (
	contextCount  = 64
	maxGroupCount = 256
	maxPrefixBits = 6
	prefixMask    = 1<<maxPrefixBits - 1

	escapeGroup = 0
	// No group but escapeGroup leads to escapeContext, and none to startContext.
	startContext, escapeContext, firstClusterContext = 0, 1, 2
)

type group struct {
	firstCode, size int
	nextContext     uint8
}

func (g group) getIndexBits() int { return bits.Len(uint(g.size - 1)) }

// model converts between codes and bits.
type model struct {
	groups []group
	// prefixSizes holds the bits of each group's prefix in each context, or 0.
	prefixSizes [contextCount][maxGroupCount]uint8

	// The other fields are derived by assignPrefixes.
	groupIndexes [codeCount]uint8
	prefixes     [contextCount][maxGroupCount]uint8
	// steps is indexed by context<<maxPrefixBits | the next bits of the input.
	steps [contextCount << maxPrefixBits]step
}

// step describes the codes that start with one prefix in one context. From its least significant bit, it
// holds their size in bits (6 bits), the next context (6), the size of the prefix (6) and the first code.
// The first two are all that the next code waits for, and need no shift.
type step uint32

const (
	stepContextShift = maxPrefixBits
	stepContextMask  = (contextCount - 1) << stepContextShift
	stepPrefixShift  = 12
	stepCodeShift    = 18
)

func newStep(g group, prefixBits uint8) step {
	return step(int(prefixBits)+g.getIndexBits()) | step(g.nextContext)<<stepContextShift | step(prefixBits)<<stepPrefixShift | step(g.firstCode)<<stepCodeShift
}

func (s step) getTotalBits() uint  { return uint(s & 63) }
func (s step) getPrefixBits() uint { return uint(s >> stepPrefixShift & 63) }
func (s step) getFirstCode() uint  { return uint(s >> stepCodeShift) }

// getCode returns the code at the start of input.
func (s step) getCode(input uint64) uint {
	return (s.getFirstCode() + uint(input&(1<<s.getTotalBits()-1)>>s.getPrefixBits())) & codeMask
}

// findStep returns the step for the start of input, after previous. The step before a string is 0.
func (m *model) findStep(previous step, input uint64) step {
	return m.steps[(uint64(previous&stepContextMask)|input&prefixMask)%uint64(len(m.steps))]
}

func newModel() *model {
	return &model{groups: []group{escapeGroup: {size: codeCount, nextContext: escapeContext}}}
}

// addGroup adds the size codes after those of the last group.
func (m *model) addGroup(size int, nextContext uint8) {
	firstCode := modelCode + 1
	if len(m.groups) > 1 {
		last := m.groups[len(m.groups)-1]
		firstCode = last.firstCode + last.size
	}
	m.groups = append(m.groups, group{firstCode: firstCode, size: size, nextContext: nextContext})
}

// assignPrefixes reports false unless each context has a complete prefix code with escapeGroup.
func (m *model) assignPrefixes() bool {
	for i, g := range m.groups {
		if g.size < 1 || g.firstCode+g.size > codeCount || g.nextContext >= contextCount {
			return false
		}
		for code := g.firstCode; code < g.firstCode+g.size; code++ {
			m.groupIndexes[code] = uint8(i)
		}
	}
	for context := range contextCount {
		if m.prefixSizes[context][escapeGroup] == 0 || !m.assignContextPrefixes(context) {
			return false
		}
	}
	return true
}

// assignContextPrefixes assigns canonical prefixes, and that of escapeGroup to the groups without one.
func (m *model) assignContextPrefixes(context int) bool {
	sizes, prefixes, usedCount := &m.prefixSizes[context], &m.prefixes[context], 0
	for size := uint8(1); size <= maxPrefixBits; size++ {
		for i, g := range m.groups {
			if sizes[i] != size {
				continue
			}
			prefixes[i] = bits.Reverse8(uint8(usedCount)) >> (8 - maxPrefixBits)
			usedCount += 1 << (maxPrefixBits - size)
			for input := int(prefixes[i]); input <= prefixMask; input += 1 << size {
				m.steps[context<<maxPrefixBits|input] = newStep(g, size)
			}
		}
	}
	for i := range m.groups {
		if sizes[i] == 0 {
			prefixes[i] = prefixes[escapeGroup]
		}
	}
	return usedCount == 1<<maxPrefixBits
}

// appendEncoded appends the number of groups after escapeGroup, and the size and next context of each.
// For each context, the number of its prefixes less one follows, and the group and size of each.
func (m *model) appendEncoded(dst []byte) []byte {
	dst = append(dst, byte(len(m.groups)-1))
	for _, g := range m.groups[1:] {
		dst = append(binary.LittleEndian.AppendUint16(dst, uint16(g.size)), g.nextContext)
	}
	for context := range m.prefixSizes {
		start := len(dst)
		dst = append(dst, 0)
		for i, size := range m.prefixSizes[context][:len(m.groups)] {
			if size > 0 {
				dst = append(dst, byte(i), size)
			}
		}
		dst[start] = byte((len(dst)-start)/2 - 1)
	}
	return dst
}

func parseModel(encoded []byte) (m *model, rest []byte, err error) {
	errInvalid := fmt.Errorf("%w: its groups or prefixes are truncated or out of range", errInvalidTable)
	const groupSize, prefixSize = 3, 2
	if len(encoded) == 0 || len(encoded) <= groupSize*int(encoded[0]) {
		return nil, nil, errInvalid
	}
	m, rest = newModel(), encoded[1:]
	for range encoded[0] {
		m.addGroup(int(binary.LittleEndian.Uint16(rest)), rest[2])
		rest = rest[groupSize:]
	}
	for context := range m.prefixSizes {
		if len(rest) == 0 || len(rest) <= prefixSize*(int(rest[0])+1) {
			return nil, nil, errInvalid
		}
		prefixCount := int(rest[0]) + 1
		for rest = rest[1:]; prefixCount > 0; prefixCount, rest = prefixCount-1, rest[prefixSize:] {
			if rest[1] > maxPrefixBits {
				return nil, nil, errInvalid
			}
			m.prefixSizes[context][rest[0]] = rest[1]
		}
	}
	if !m.assignPrefixes() {
		return nil, nil, errInvalid
	}
	return m, rest, nil
}
