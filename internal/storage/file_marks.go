package storage

import (
	"encoding/binary"
	"slices"
)

// fileMarksName is the metadata that holds a partition's FileMarks.
const fileMarksName = "file_marks"

// FileMarks bounds which of a partition's writes each block file reflects. The deltas hold the later ones.
// Both fields of its elements ascend. Without any one of them, the bounds are higher and still true.
type FileMarks []fileMark

// fileMark states that no file up to FileNumber reflects more than the partition's first WriteCount writes.
// A file gets its number after its contents are fixed.
type fileMark struct{ FileNumber, WriteCount uint64 }

// LoadFileMarks returns the marks in the metadata of one partition.
func LoadFileMarks(metadata map[string][]byte) FileMarks {
	return decodeFileMarks(metadata[fileMarksName])
}

func decodeFileMarks(encoded []byte) FileMarks {
	marks := make(FileMarks, len(encoded)/binary.Size(fileMark{}))
	_, _ = binary.Decode(encoded, binary.LittleEndian, []fileMark(marks)) // encoded is long enough.
	return marks
}

// GetWriteCount returns at least the number of writes that the file of damage reflects, in a partition that has committed writeCount.
func (m FileMarks) GetWriteCount(damage Damage, writeCount uint64) uint64 {
	if index := slices.IndexFunc(m, func(mark fileMark) bool { return damage.file.Number <= mark.FileNumber }); index >= 0 {
		return m[index].WriteCount
	}
	return writeCount
}

// MarkFiles adds the store's new files to marks, and reports whether it has added the result to the batch. The partition
// has given writeCount writes to the store or the batch, and has no use for a bound below minWriteCount.
func (b *Batch) MarkFiles(partitionID uint64, marks *FileMarks, minWriteCount, writeCount uint64) (isChanged bool) {
	var last fileMark
	if len(*marks) > 0 {
		last = (*marks)[len(*marks)-1]
	}
	number := b.table.files.GetLastNumber()
	if number <= last.FileNumber {
		return false
	}
	*marks = append(*marks, fileMark{number, writeCount}).thin(minWriteCount)
	marks.Store(func(name string, value []byte) { b.SetMetadata(partitionID, name, value) })
	return true
}

// Store adds the marks, unless there are none, to the metadata of a partition.
func (m FileMarks) Store(setMetadata func(name string, value []byte)) {
	if len(m) > 0 {
		encoded, _ := binary.Append(nil, binary.LittleEndian, []fileMark(m)) // The size is fixed.
		setMetadata(fileMarksName, encoded)
	}
}

// thin leaves a logarithmic number of marks. A file's bound stays at least half as many writes old as the file, or else at most minWriteCount.
func (m FileMarks) thin(minWriteCount uint64) (kept FileMarks) {
	getAge := func(mark fileMark) uint64 { return m[len(m)-1].WriteCount - mark.WriteCount }
	for index, mark := range m[:len(m)-1] {
		next := m[index+1]
		isRedundant := next.WriteCount <= max(minWriteCount, mark.WriteCount) || (len(kept) > 0 && getAge(kept[len(kept)-1]) <= 2*getAge(next))
		if !isRedundant {
			kept = append(kept, mark)
		}
	}
	return append(kept, m[len(m)-1])
}

// reserveMarkedNumbers keeps a new file from getting the number of a removed one, which a stored mark would cover.
func (e *Engine) reserveMarkedNumbers() error {
	stored, err := e.deltas.ReadDurableMetadata(fileMarksName)
	for _, encoded := range stored {
		for _, mark := range decodeFileMarks(encoded) {
			e.files.ReserveNumber(mark.FileNumber)
		}
	}
	return err
}
