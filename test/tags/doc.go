// Package tags tests what holds for the keys of one tag, on virtual time: no split divides a small tag, and reads of several keys see one state.
package tags
