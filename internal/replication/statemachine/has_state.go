package statemachine

// HasState reports whether one partition's metadata holds a state for Load. That of a removed replica does not.
func HasState(metadata map[string][]byte) bool { return metadata[formatName] != nil }
