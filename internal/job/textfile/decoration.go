package textfile

import (
	"slices"
	"strings"
)

const decorationAdvice = "remove it, or pass --keep-decoration if it is data"

// totalLabels are the keys of a row with which a spreadsheet or a report ends a table.
var totalLabels = []string{"total", "totals", "grand total", "sum"}

// mayHaveDecoration is false for holds, where a needless row is safe and a skipped one is not.
func (t *table) mayHaveDecoration() bool { return !t.layout.isTyped && !t.dialect.KeepsDecoration }

// isRuleRow reports whether each of the first cellCount cells is a run of dashes or of equals signs, as sqlcmd writes below the header.
func (t *table) isRuleRow(cellCount int) bool {
	return t.mayHaveDecoration() && cellCount > 0 && !slices.ContainsFunc(t.cells[:cellCount], func(content string) bool {
		content = strings.TrimSpace(content)
		return len(content) < 2 || (content[0] != '-' && content[0] != '=') || strings.TrimLeft(content, "-=") != ""
	})
}

// skipRuleRow refuses a rule below rows, which may precede totals or another table.
func (t *table) skipRuleRow() error {
	if t.rowCount > 0 {
		return t.newRowError("the row reads as a horizontal rule: " + decorationAdvice)
	} else if t.dialect.OnTitle != nil {
		t.dialect.OnTitle(t.getLineNumber(), strings.Join(t.cells, string(t.header.separator)))
	}
	return nil
}

func (t *table) recordTotalRow() {
	t.totalLineNumber = 0
	if index := t.layout.keyColumns[0]; t.mayHaveDecoration() && index < len(t.cells) {
		key := strings.TrimSuffix(strings.TrimSpace(t.cells[index]), ":")
		if slices.ContainsFunc(totalLabels, func(label string) bool { return len(key) == len(label) && strings.EqualFold(key, label) }) {
			t.totalLineNumber = t.getLineNumber()
		}
	}
}
