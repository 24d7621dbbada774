package archive

import (
	"io"

	"github.com/telwick/telwick/internal/encoding/page"
)

// changedRowDecoder reads only the records of a change file, for an increment whose base is lost or a catch-up without a manifest.
type changedRowDecoder struct {
	nativeDecoder
	// remainingCount is the number of unread records of the current section.
	remainingCount uint64
}

func (d *changedRowDecoder) reset(content io.Reader) error {
	d.remainingCount = 0
	return d.readMagic(content, changeMagic)
}

func (d *changedRowDecoder) next() (*page.Row, error) {
	for d.remainingCount == 0 {
		header, err := readSection(d.content)
		if err != nil {
			return nil, err
		}
		d.remainingCount = header.recordCount
	}
	d.remainingCount--
	return d.nativeDecoder.next()
}
