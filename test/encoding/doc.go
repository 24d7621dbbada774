// Package encoding tests, on virtual time, the writes whose values clients encode with the shared symbol table.
package encoding
