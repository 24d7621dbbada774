// Package consistency tests on real processes that every export is a cut, whatever fails meanwhile.
package consistency
