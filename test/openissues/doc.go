// Package openissues reproduces, on virtual time, the bugs of docs/known-issues.md that need no helper of another package's tests.
package openissues
