// Package bench tests `telwick bench` on real processes.
package bench
