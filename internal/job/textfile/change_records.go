package textfile

import (
	"slices"
	"strings"
)

const changeRecordAdvice = "but an import stores rows as they are, and applies no deletions: import a full export"

// changeFormat describes the records of a stream of changes.
type changeFormat struct {
	// markerField is in every record.
	markerField string
	// itemFields hold the changed item or its key.
	itemFields []string
}

// changeFormats lists DynamoDB's incremental exports and streams, MongoDB's change streams, and Debezium without and with its schema.
var changeFormats = []changeFormat{
	{"Metadata.WriteTimestampMicros", []string{"keys", "newimage", "oldimage"}},
	{"eventName", []string{"dynamodb.keys", "dynamodb.newimage", "dynamodb.oldimage"}},
	{"operationType", []string{"documentkey", "fulldocument"}},
	{"op", []string{"before", "after"}},
	{"payload.op", []string{"payload.before", "payload.after"}},
}

// listChangeMarkers returns the fields that show a row to be a change of the item which keySpec names. A change with a key of its own is a row.
func listChangeMarkers(keySpec KeySpec) (markerFields []string) {
	for _, format := range changeFormats {
		for _, keyField := range keySpec.Fields {
			if slices.ContainsFunc(format.itemFields, func(field string) bool { return strings.HasPrefix(strings.ToLower(keyField), field+".") }) {
				markerFields = append(markerFields, format.markerField)
			}
		}
	}
	return markerFields
}
