// Package atomic tests, on virtual time, atomic batches, conditions in batches and adds.
package atomic
