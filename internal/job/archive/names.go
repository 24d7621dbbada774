package archive

import "regexp"

var exportFileName = regexp.MustCompile(`^\.?manifest(-copy-[0-9a-f]{16})?\.json($|\.)|checkpoint-\d{8}\.json|` +
	`^\.?holds-[0-9A-Z]+\.ndjson\.zst|^\.?segment-(update-\d\d(-\d{4})?|\d{4,})\.json($|\..*\.tmp$)|^\.?segment-(\d{4}\.alive|barrier)-|data-\d{8,}-\d{6,}\.(native|jsonl)`)

// IsExportFileName reports whether an export, finished or not, has files with such a name.
func IsExportFileName(name string) bool {
	return exportFileName.MatchString(name) || IsContinuousFileName(name)
}

// IsPruneFileName reports whether an export can have a back reference or a marker called name.
func IsPruneFileName(name string) bool {
	return dependentName.MatchString(name) || anyMarkerName.MatchString(name)
}
