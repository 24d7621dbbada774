package block

import "github.com/telwick/telwick/position"

// Splicer copies a block with some records removed or added. Records that the encoder can copy are
// never decoded. It is not safe for concurrent use.
type Splicer struct {
	Encoder

	source *Decoder
	// The records of source in [next, limit) are not yet copied or dropped.
	next, limit  int
	hasAdditions bool
	output       []byte
}

// Start begins a copy of the records in interval of the block that starts data, and that source has
// opened. Finish appends it to dst.
func (s *Splicer) Start(dst []byte, source *Decoder, data []byte, interval position.Interval) (err error) {
	s.Reset()
	s.source, s.hasAdditions, s.output = source, false, dst
	s.next, s.limit, err = source.FindRange(interval)
	if err != nil {
		return err
	}
	if s.CanCopy(source) {
		return source.CheckValues(data)
	}
	if err := source.decodeRows(); err != nil {
		return err
	}
	return source.DecodeValues(data)
}

// Remove drops the record at the position of row, if there is one. Rows arrive in position order.
func (s *Splicer) Remove(row *Row) error {
	index, isFound, err := s.source.searchRecords(s.next, s.limit, row.compareKey)
	if err != nil {
		return err
	}
	s.copyUntil(index)
	if isFound {
		s.next++
	}
	return nil
}

// Replace is Remove, and then adds row unless it is a deletion marker.
func (s *Splicer) Replace(row *Row) error {
	if err := s.Remove(row); err != nil || row.Version == 0 {
		return err
	}
	s.hasAdditions = true
	s.addRow(row)
	return nil
}

func (s *Splicer) addRow(row *Row) {
	// With a table, the size of its value decides in which kind of block a record goes.
	if (s.hasAdditions || s.Table != nil) && !s.CanAdd(row.Key, row.Value) {
		s.finishBlock()
	}
	s.Add(row.Hash, row.Key, row.Value, row.Version)
}

func (s *Splicer) copyUntil(limit int) {
	switch {
	case s.next == limit:
	case s.CanCopy(s.source):
		// Only added rows end a symbol block, which can therefore reach twice the target size.
		if len(s.hashes) > 0 {
			s.finishBlock()
		}
		s.Copy(s.source, s.next, limit)
	default:
		for i := s.next; i < limit; i++ {
			s.addRow(&s.source.rows[i])
		}
	}
	s.next = limit
}

func (s *Splicer) finishBlock() {
	if s.RecordCount() > 0 {
		s.output, _ = s.Encoder.Finish(s.output)
	}
}

// Finish returns dst with the resulting blocks. There is at most one if no row was added, and the
// encoder has no table or that of the source.
func (s *Splicer) Finish() []byte {
	s.copyUntil(s.limit)
	s.finishBlock()
	output := s.output
	s.source, s.output = nil, nil
	return output
}
