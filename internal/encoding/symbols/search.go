package symbols

// A Searcher is a shift-or automaton whose steps are whole symbols. Bit 63-i of its state is 0 if the input ends with
// the first i+1 bytes of the pattern. The bits below the pattern's last one accept any byte, so a match that ends inside
// a symbol is still in the state after that symbol.
const (
	// The lowest shiftBits of a step hold the size of its symbol. In the state they only move further down.
	shiftBits = 6
	shiftMask = 1<<shiftBits - 1
	// maxPatternSize leaves a bit for each position in a symbol at which a match can end.
	maxPatternSize = 64 - shiftBits - (maxSymbolSize - 1)
)

// Searcher finds a text in encoded strings without decoding them. It is safe for concurrent use after Reset.
type Searcher struct {
	steps [codeCount]uint64
	// matchBits has the bits of the state that are 0 after a match.
	matchBits uint64
}

// Reset prepares a search for text, which is not empty, in strings of table.
func (s *Searcher) Reset(table *Table, text []byte) {
	// In a field of JSON, the value after the name is the selective part.
	pattern := text[max(len(text)-maxPatternSize, 0):]
	var mismatches [literalCount]uint64
	for value := range mismatches {
		mismatches[value] = ^uint64(0) << (64 - len(pattern))
	}
	for index, value := range pattern {
		mismatches[value] &^= 1 << (63 - index)
	}
	for code := range s.steps {
		symbol, state := table.getSymbol(code), uint64(0)
		for _, value := range symbol {
			state = state>>1 | mismatches[value]
		}
		s.steps[code] = state&^shiftMask | uint64(len(symbol))
		if len(symbol) == 0 {
			s.steps[code] = shiftMask // It clears the state, so the caller decodes the string and finds the damage.
		}
	}
	s.matchBits = (1<<maxSymbolSize - 1) << (64 - len(pattern) - (maxSymbolSize - 1))
}

// MayContain is true if the decoded string contains the text. It can also be true if the string has only the last 27 bytes of the
// text, or ends with all of it but zero bytes, or has a code without a symbol.
func (s *Searcher) MayContain(encoded []byte) bool {
	state, allStates := ^uint64(0), ^uint64(0)
	takeStep := func(code uint64) {
		step := s.steps[code&codeMask]
		state = state>>(step&shiftMask) | step
		allStates &= state
	}
	for len(encoded) > 0 {
		var low, high uint64
		if len(encoded) >= groupSize {
			low, high = loadGroup(encoded)
			encoded = encoded[groupSize:]
		} else {
			low, high = loadPartialGroup(encoded)
			encoded = nil
		}
		takeStep(low)
		takeStep(low >> codeBits)
		takeStep(low >> (2 * codeBits))
		takeStep(low >> (3 * codeBits))
		takeStep(high)
		takeStep(high >> codeBits)
		takeStep(high >> (2 * codeBits))
		takeStep(high >> (3 * codeBits))
	}
	return ^allStates&s.matchBits != 0
}
