// Package formats tests that this build opens what earlier builds stored, and refuses newer formats.
//
// Each directory under testdata holds one set of fixtures. TestWriteFixtures writes a set:
//
//	go test ./test/formats -run TestWriteFixtures -write-fixtures NAME
package formats
