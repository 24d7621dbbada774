package job

import (
	"fmt"
	"io"
)

// PrintNotice writes one line to output, which may be nil.
func PrintNotice(output io.Writer, format string, arguments ...any) {
	if output != nil {
		fmt.Fprintf(output, format+"\n", arguments...)
	}
}

// PrintTitleNotice reports that the line of a text file at location was skipped as a title.
func PrintTitleNotice(notices io.Writer, location, title string) {
	PrintNotice(notices, "skipping %s as a title: %.80q", location, title)
}
