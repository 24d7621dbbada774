package encryption

import (
	"bytes"
	"encoding/json"
	"slices"
)

// publicFields are the only fields, at any depth, that an outline keeps, so a new field is secret until it is listed
// here. None may hold a key, a position or a hash of either: the hash of a short key or tag can be inverted.
var publicFields = []string{
	"format_version", "format", "cluster_id", "start_time", "end_time", "host_end_time", "time", "sync_time", "cut_id", "cut_time", "uncut_time", "segment_count",
	"is_consistent", "merge", "base", "location", "manifest_sha256",
	"files", "earlier_updates", "update_files", "catch_up_files", "hold_files", "has_earlier_hold_files",
	"name", "size", "encrypted_size", "record_count", "updated_record_count", "deleted_key_count",
	"owner", "host", "process_id", "released", "snapshot",
}

// redactedPrefix is "?" in base64. It shows that an export is not of the whole keyspace.
const redactedPrefix = `"Pw=="`

// buildOutline returns the public part of a document, which is a JSON object.
func buildOutline(document []byte) (json.RawMessage, error) {
	outline, err := redactObject(document)
	if err != nil {
		return nil, err
	}
	outline["is_outline"] = json.RawMessage("true")
	return json.Marshal(outline)
}

func redactObject(object []byte) (map[string]json.RawMessage, error) {
	var fields map[string]json.RawMessage
	err := json.Unmarshal(object, &fields)
	redacted := map[string]json.RawMessage{}
	for name, value := range fields {
		switch {
		case err != nil:
		case name == "prefix" && string(value) != `""` && string(value) != "null":
			redacted[name] = json.RawMessage(redactedPrefix)
		case slices.Contains(publicFields, name):
			redacted[name], err = redactValue(value)
		}
	}
	return redacted, err
}

func redactValue(value json.RawMessage) (json.RawMessage, error) {
	switch {
	case bytes.HasPrefix(value, []byte("{")):
		fields, err := redactObject(value)
		if err != nil {
			return nil, err
		}
		return json.Marshal(fields)
	case bytes.HasPrefix(value, []byte("[")):
		var items []json.RawMessage
		err := json.Unmarshal(value, &items)
		for i := 0; err == nil && i < len(items); i++ {
			items[i], err = redactValue(items[i])
		}
		if err != nil {
			return nil, err
		}
		return json.Marshal(items)
	}
	return value, nil
}
